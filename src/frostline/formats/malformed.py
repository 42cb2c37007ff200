"""A peer's bad input. It stands apart from errors.py, which a board cannot import."""


class Malformed(Exception):
    """Bytes from the radio, flash or a file that are not what they claim to be."""
