from collections.abc import Iterable, Iterator


def islice(items: Iterable, most: int) -> Iterator:
    return (item for _, item in zip(range(most), items))  # noqa: B905
