"""Neighbour discovery: the Hellos by which motes find each other and tell how well they hear each other.

A *Hello* is a short broadcast that lists the sender's links.
"""

from frostline.coding.primitives import Random
from frostline.formats.frames import HELLO_ALL, HELLO_NEW, Hello
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.time.timers import Timers

_FIRST_HELLOS = 24  # enough to tell a good link from a grey one
_NEW_HELLOS = 5  # the first of them, which ask for an answer
_HELLOS_FOR_NEWCOMER = 8
_HELLOS_WITH_LINKS = 3  # the last of a series, when links are best known
_HELLO_GAP_S = 30
_CALLED_MAX = 6  # neighbours, where each must be woken to hear a Hello


class Discovery:
    """Sends series of Hellos. Each also tells the version of the mote's roster."""

    def __init__(self, radio: Transceiver, timers: Timers, rng: Random, roster: RosterStore) -> None:
        self._radio = radio
        self._timers = timers
        self._rng = rng
        self._roster = roster
        self._hellos_left = 0
        self._new_hellos_left = 0
        self._flags = 0

    def start(self) -> None:
        """Send the first series of hellos, since the neighbours may not know this mote."""
        if self._radio.says_hellos:  # any other link layer finds the neighbours itself
            self._new_hellos_left = _NEW_HELLOS
            self.say_hello(_FIRST_HELLOS)

    def tell_news(self) -> None:
        if self._radio.says_hellos and self._radio.neighbours.has_news():
            self.say_hello()

    def tell_version(self, neighbour: int) -> None:
        """Tell `neighbour` this mote's roster version, because its own roster is older."""
        if not self._radio.says_hellos:
            self._radio.send(Hello(0, self._roster.version, ()), (neighbour,))
        else:
            self.say_hello()

    def say_hello(self, times: int = 1, flags: int = 0) -> None:
        if not self._radio.says_hellos:
            self._call_a_few(Hello(flags, self._roster.version, ()))
            return
        self._hellos_left = max(self._hellos_left, times)
        self._flags |= flags
        self._timers.within(self._rng.uniform(0.1, 1) * _HELLO_GAP_S, self._send_hello)

    def _call_a_few(self, hello: Hello) -> None:
        """Send `hello` to a few well-linked neighbours, one by one, since sleeping radios would not hear a
        broadcast.

        The other neighbours will get its news later, from the next beacon or when they ask.
        """
        radio = self._radio
        sound = filter(radio.neighbours.is_sound_asleep, radio.neighbours.worth_calling())
        awake = [mote for mote in sound if not radio.layer.failures(mote)]
        count = 0 if radio.budget.is_nearly_spent else min(len(awake), _CALLED_MAX)
        for mote in self._rng.sample(awake, count):
            radio.send(hello, (mote,))
            radio.layer.try_briefly(mote)

    def _send_hello(self) -> None:
        flags = self._flags
        links: tuple[int, ...] = ()
        if self._new_hellos_left:
            self._new_hellos_left -= 1
            flags |= HELLO_NEW
        elif self._hellos_left <= _HELLOS_WITH_LINKS:
            self._radio.neighbours.refresh()
            links, is_all = self._radio.neighbours.links_to_tell()
            flags |= HELLO_ALL if is_all else 0
        self._radio.send(Hello(flags, self._roster.version, links))
        self._hellos_left -= 1
        if self._hellos_left > 0:
            self._timers.after(_HELLO_GAP_S, self._send_hello)
        else:
            self._flags = 0

    def on_hello(self, sender: int, hello: Hello) -> None:
        self._radio.neighbours.take_report(sender, hello.links, hello.flags & HELLO_ALL != 0)
        if hello.flags & HELLO_NEW:
            self.say_hello(_HELLOS_FOR_NEWCOMER)
