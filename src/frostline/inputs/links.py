"""A table of radio links: `src,dst,delivery`, with a row for each direction."""

from pathlib import Path

from frostline.errors import UserError
from frostline.inputs.tables import read_columns

_LINES_MAX = 5_000_000


def read_links(path: Path, named_by: str, motes: int) -> list[list[tuple[int, float]]]:
    """By sender: each receiver, and its chance of delivery."""
    links: list[dict[int, float]] = [{} for _ in range(motes)]
    for row in read_columns(path, named_by, "src,dst,delivery", _LINES_MAX):
        sender = row.mote("src", motes)
        receiver = row.mote("dst", motes)
        if sender == receiver or receiver in links[sender]:
            raise UserError(
                f"{row.where}the link from {sender} to {receiver} is a loop or a repeat; remove it"
            )
        links[sender][receiver] = row.number(
            "delivery", "above 0 and at most 1", lambda share: 0 < share <= 1
        )
    return [sorted(deliveries.items()) for deliveries in links]
