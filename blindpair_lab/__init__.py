"""Local networks, workloads, faults, cheaters and checkers. No deployed role imports this."""
