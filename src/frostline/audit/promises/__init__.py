"""One checker a promise. checks/checker.md says how each reads its promise."""
