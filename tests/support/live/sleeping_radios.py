"""The scenario of a live bench whose radios sleep."""


def bench(model: str) -> dict[str, object]:
    return {
        "motes": 8,
        "k": 6,
        "quorum": 3,
        "holders": 3,
        "radio": {"neighbours": 7, "loss": 0.05, "model": model, "link_layer": "csl"},
    }
