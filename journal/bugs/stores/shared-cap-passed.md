# A racing recovery, or an instance that stalled during a naming, passed the shared cap

State: fixed
Found by: reading the code
Cost: A naming writes each hub's record twice more, and a process reads each once more when it starts.

**The recovery.** In PostgreSQL payments do not raise a hub's version, so that they do not conflict. A recovery checked only that version, and so could use room that a payment had just taken.
Its commit now checks the limit, as a payment's does. Demanding an unchanged total would have starved it at a busy hub.

**The naming.** An instance that finds no name on the ledger restarts the count. If it stalled in between, it restarted a count on which another had begun to sell, and a dishonest hub could take a second cap. Processes that share a file had the same race.

| Option | Verdict |
|---|---|
| Ask the ledger again just before the write | The stall can come after that. |
| Write only if the count and the takings are unchanged | The other instance may have worked out its limit, and sold nothing yet. What it then sells is hidden in the new count's base. |
| Raise a number in each hub's record at every start | It is sound, but every `accept` would write once for each hub. |
| **A fencing token in each hub's record** | Chosen. It is drawn before the ledger is asked, and revoked by any process that finds the name, before it sells. An ordinary start finds none, and writes nothing. |

Tests: `a_recovery_waits_if_other_payments_take_its_room_before_it_commits`, `instances_that_stall_while_the_store_is_named_do_not_restart_its_count`.
