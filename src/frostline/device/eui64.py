"""A radio's EUI-64: the eight bytes of its extended address in IEEE 802.15.4, written as `ip link` does."""

from frostline.errors import UserError

EUI64_BYTES = 8


def name_eui64(raw: bytes) -> str:
    return raw.hex(":")


def pack_eui64(eui64: str) -> bytes:
    return bytes.fromhex(eui64.replace(":", ""))


def parse_eui64(text: str, where: str = "") -> str:
    """Parse an EUI-64 of 16 hex digits, with colons, hyphens or spaces between the bytes, or with none."""
    try:
        raw = bytes.fromhex(text.replace(":", " ").replace("-", " "))
    except ValueError:
        raw = b""
    if len(raw) != EUI64_BYTES:
        raise UserError(f"{where}{text!r:.40} is no EUI-64; give eight bytes, as in 00:12:4b:00:01:02:03:04")
    return name_eui64(raw)


def emulated_eui64(address: int, batch: int = 1) -> str:
    """The EUI-64 that `frostline radios` gives the co-processor with that short address."""
    return name_eui64(batch.to_bytes(4) + address.to_bytes(4))
