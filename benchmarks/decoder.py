"""The decoder on synthetic answers: `python -m benchmarks.decoder kernels|pollution`."""

import random
import sys
import time
import timeit
from collections.abc import Callable

from frostline.coding.basis import Basis, combine, whole
from frostline.drone.decode import decode
from tests.drone.synthetic import SURVEY, answer_file, draw_batch, pollute

WIDTH = 28
REPEATS = 3
TRIALS = 20


def kernels() -> None:
    rng = random.Random(1)
    source, half = whole(WIDTH, rng.randbytes(WIDTH * 76)), Basis(WIDTH)
    rows = [source.mix(rng.randbytes(WIDTH)) for _ in range(WIDTH)]
    for row in rows[: WIDTH // 2]:
        half.absorb(row)
    inside, outside = rows[0][:WIDTH], b"".join(row[:WIDTH] for row in rows[-4:])
    for name, call, calls in [
        ("absorb, from empty to full", lambda: list(map(Basis(WIDTH).absorb, rows)), WIDTH),
        ("express, at half rank", lambda: half.express(inside), 1),
        ("lacks 4 vectors, at half rank", lambda: half.lacks(outside), 1),
        ("mix, at full rank", lambda: source.mix(inside), 1),
    ]:
        times_s = timeit.repeat(call, number=1000, repeat=REPEATS)
        print(f"{name}: {', '.join(f'{time_s * 1000 / calls:.2f}' for time_s in times_s)} µs")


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
    {"kernels": kernels, "pollution": pollution}[sys.argv[1]]()
