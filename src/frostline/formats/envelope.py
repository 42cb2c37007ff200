"""The envelope of the drone's files: a body, then a MAC of 16 bytes."""

from hmac import compare_digest

from frostline.errors import Malformed
from frostline.formats.survey import mac

_MAC_BYTES = 16


def add_mac(key: bytes, purpose: bytes, body: bytes) -> bytes:
    return body + mac(key, purpose, body, _MAC_BYTES)


def strip_mac(key: bytes, purpose: bytes, raw: bytes) -> bytes:
    body = raw[:-_MAC_BYTES]
    if not compare_digest(raw[-_MAC_BYTES:], mac(key, purpose, body, _MAC_BYTES)):
        raise Malformed("it is cut short, damaged or from another survey")
    return body
