# Local clusters that leave nothing behind

**The problem.** The demo, `dev`, the benchmark and the tests all start real processes, many clusters
at once. A node that outlives its parent holds ports and a core, and spoils the next measurement.
A parent that gets SIGKILL cleans up nothing.

**A tether.** A node's standard input is a pipe from its parent, and it exits when that closes. This
needs no `unsafe` and holds however the parent ends. Asking Linux for SIGKILL on the parent's death was
the other choice, but that fires when the starting *thread* ends, and we pin a node to cores by
starting it from a short-lived thread.

**A wrong guess.** A paused node cannot notice its pipe. We counted on the kernel, which hangs up on
an orphaned process group that has a stopped member. The test that pauses a node and kills `dev` found
it still there two minutes later: the parent that adopted it seems to have kept the group from counting
as orphaned. Now the node also asks for a signal on its parent's death, but for SIGCONT. That wakes it
to find the pipe closed, and does no harm to a running node if it comes too early.

**Ports.** Binding port 0 and passing the number on is a race, and a restarted node may find its port
given to an outgoing connection. Each cluster takes a random address in 127/8, and ports below the
ephemeral range.

**Configuration is written as TOML, not built as structs.** So the cluster crate depends on neither
node, and every test reads the same kind of file that an operator would.
