"""A basin, and a storm to play on it."""

BASIN = {"motes": 200, "k": 60, "neighbours": 10}
STORM = [
    {"at": 0.45, "kind": "crash", "fraction": 0.1, "until": 0.47},
    {"at": 0.9, "kind": "rollback", "fraction": 0.1, "to": 0.3, "until": 1.0},
    {"at": 1.2, "kind": "skew", "fraction": 0.1, "hours": 100},
    {"at": 1.3, "kind": "echo", "until": 2, "chance": 0.2, "delay": 0.1},
]
