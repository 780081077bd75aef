"""Records what concurrent clients send and receive, and checks it against docs/guarantees.md."""
