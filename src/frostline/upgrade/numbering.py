"""Which of a source's boots have numbers. A former release's salts only look like those.

They counted up by one in each boot, where today's count by two. Motes may be upgraded days apart, and some
are never met, so no one time parts the two kinds.
"""

from collections.abc import Sequence

from frostline.formats.numbers import surely_before


def has_numbers(boot: Sequence[tuple[int, bool, float | None, bool]], met_s: float) -> bool:
    """The boot is of `Numbered`s, in order. Its mote first answered a drone of this release at `met_s`.

    It must give no number twice, and either go on after that, or have a boot's first four numbers.
    """
    numbers = [number for number, *_ in boot]
    unbroken = 0
    for place, (number, follows_refusal, _, is_bridged) in enumerate(boot):
        if follows_refusal or (place and not is_bridged and number != numbers[place - 1] + 1):
            break
        unbroken = number - numbers[0] + 1
    goes_on = any(at_s is not None and at_s >= met_s for _, _, at_s, _ in boot)
    return len({*numbers}) == len(numbers) and (goes_on or (not surely_before(numbers[0]) and unbroken >= 4))
