"""Rounds that cannot seal, as one source sees them. The census is the real one, and there is no radio."""

from collections import defaultdict
from random import Random

from frostline.formats.census import group_number, summed
from frostline.mote.pages.groups import Groups, after_joining, take_census


class UnsealedRounds:
    """It keeps the groups of each mote but the source, which has them on its flash."""

    def __init__(self):
        self.groups = defaultdict(list)
        self._rng = Random(0)

    def hold(self, host, motes, spared=0, holders=None, is_busy=True, stripe=0):
        """Return the positions of the readings that went in a round of these motes.

        All of them store its page, unless `holders` says fewer. If it `is_busy` it has a page in any case.
        """
        source, config, motes = host.mote.source, host.mote.config, list(motes)
        readings, _ = source.choose(False, 1)
        has_page = is_busy or bool(readings)
        page, own = self._rng.randbytes(7), Groups(config, host.mote.state.store.registers)
        self.groups[config.mote] = own.own()
        new = group_number(page, len(motes), stripe, config.stripes) * has_page
        counts = summed([(group, 1) for mote in motes for group in self.groups[mote]])
        census = take_census(len(motes), counts, config.stripes, new, spared * (len(motes) >= config.quorum))
        for mote in motes if census.counts and census.counts[0][0] == new else ():
            self.groups[mote] = after_joining(self.groups[mote], census)
        if config.mote in motes:
            own.note_counted(page, census)
        source.note_census(census, stripe)
        if has_page:
            holders = len(motes) if holders is None else holders
            source.note_spread(readings, census, stripe, holders, len(motes) - holders, spared)
        return {one.address for one in readings}
