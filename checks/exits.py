"""What `fly --json` says that must make it exit with 1, apart from gaps (D4)."""


def says_to_come_back(facts):
    """Whether the flight says that nothing seals, or tells its operator to fly again."""
    asks = any(warning["kind"] == "FLY AGAIN" for warning in facts.get("warnings", ()))
    return bool(asks or facts.get("not_sealing") or facts.get("stalled"))
