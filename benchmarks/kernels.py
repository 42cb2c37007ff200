"""The time of each operation on a basis: `python -m benchmarks.kernels`."""

import random
import timeit

from frostline.coding.basis import Basis, full_rank

WIDTH = 28
REPEATS = 3


def kernels() -> None:
    rng = random.Random(1)
    source, half = full_rank(WIDTH, rng.randbytes(WIDTH * 76)), Basis(WIDTH)
    rows = [source.recode(rng.randbytes(WIDTH)) for _ in range(WIDTH)]
    for row in rows[: WIDTH // 2]:
        half.absorb(row)
    inside, outside = rows[0][:WIDTH], b"".join(row[:WIDTH] for row in rows[-4:])
    for name, call, calls in [
        ("absorb, from empty to full", lambda: list(map(Basis(WIDTH).absorb, rows)), WIDTH),
        ("express, at half rank", lambda: half.express(inside), 1),
        ("lacks 4 vectors, at half rank", lambda: half.rank_deficit(outside), 1),
        ("mix, at full rank", lambda: source.recode(inside), 1),
    ]:
        times_s = timeit.repeat(call, number=1000, repeat=REPEATS)
        print(f"{name}: {', '.join(f'{time_s * 1000 / calls:.2f}' for time_s in times_s)} µs")


if __name__ == "__main__":
    kernels()
