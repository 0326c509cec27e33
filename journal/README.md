# Journal

One file for each decision: the problem and how we knew, what we tried with its numbers, what we
chose and why, and where we guessed wrong. Entries say what was true when they were written;
[ARCHITECTURE.md](../ARCHITECTURE.md) says what is true now.

"Earlier measurements" are from throw-away experiments made before the first commit, on the same
kind of machine. They cannot be rerun from this repository. Nor can those from a
"throw-away driver" or an experimental build. All other figures can.
