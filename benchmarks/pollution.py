"""How many liars the decoder sees through, on synthetic answers: `python -m benchmarks.pollution`."""

import random
import time
from collections.abc import Callable

from frostline.coding.basis import combine
from frostline.drone.decode import decode
from tests.drone.synthetic import SURVEY, answer_file, draw_batch, pollute

WIDTH = 28
TRIALS = 20


def pollution() -> None:
    """One batch, with the liars' files first, so that nothing is learnt from another batch."""
    errors: dict[str, Callable[[random.Random], bytes]] = {
        "unrelated": lambda rng: rng.randbytes(76),
        "related": lambda rng: combine(bytes([rng.randint(1, 255)]), bytes(range(76))),
    }
    for answers, counts in [(64, [1, 3, 6, 10, 16, 30]), (920, [1, 46, 138, 184, 276, 450, 600])]:
        for kind, error in errors.items():
            for liars in counts:
                found, spent_s = 0, 0.0
                for seed in range(TRIALS):
                    rng = random.Random(seed)
                    batch = draw_batch(rng, 0.25, WIDTH)
                    rows = [pollute(batch.mix(rng), error(rng)) for _ in range(liars)]
                    rows += [batch.mix(rng) for _ in range(answers - liars)]
                    files = [answer_file(mote, 1.5, [row]) for mote, row in enumerate(rows)]
                    start_s = time.perf_counter()
                    found += len(decode(SURVEY, files).readings) == WIDTH
                    spent_s += time.perf_counter() - start_s
                print(
                    f"{liars} of {answers}, {kind}: {found}/{TRIALS} in {spent_s / TRIALS * 1000:.0f} ms each"
                )


if __name__ == "__main__":
    pollution()
