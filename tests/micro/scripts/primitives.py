from frostline.coding.primitives import Random, blake2s, combine, compare_digest, crc32

for seed in 0, 1, 2**32, 3**100:
    rng = Random(seed)
    for size in range(200):
        print(rng.getrandbits(size), rng.randrange(size + 1), rng.randrange(-size, 1 << size))
        print(int(rng.random() * 2**53), int(rng.uniform(-3, size) * 2**60), int(rng.gauss(1, size) * 2**60))
        message, key = rng.randbytes(size), rng.randbytes(size % 33)
        digest = blake2s(message, key=key, person=key[: size % 9], digest_size=size % 32 + 1)
        longer = digest.copy()
        longer.update(memoryview(message)[size // 2 :])
        print(digest.digest().hex(), longer.digest().hex(), crc32(message), crc32(message, seed % 2**32))
        print(compare_digest(message, key), compare_digest(message, message[:-1] + b"\7"))
        print(rng.sample(list(range(size)), min(size, size % 9)), rng.choice(list(range(size + 1))))
    for size in range(39):
        rows = bytes(rng.randrange(256) * (rng.random() < 0.7) for _ in range(size * (size + 5)))
        print(combine(rng.randbytes(size), rows).hex())
