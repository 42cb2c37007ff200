"""The interface of a link layer, which gets frames to neighbours and decides when the radio is on.

The rest of the mote hands it frames, says whom each is for, and tells it how the round is going. It assumes
only that a frame may be lost, delayed or repeated. The implementations are in mote/link_layers/
and rivals/.
"""

from collections.abc import Callable, Collection, Generator, Sequence
from typing import ClassVar, Final

from frostline.formats.cc2420 import BYTE_S, TICKS_PER_S
from frostline.formats.frames import open_frame
from frostline.formats.limits import FRAMES_PER_HOUR
from frostline.mote.link.context import LinkContext as LinkContext
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import FOREVER, NOTHING, Listen, Order, Result, Send, Sleep

Deliver = Callable[[int, bytes], None]  # takes a sender and its frame, and may send frames in reply
Steps = Generator[Order, Result, None]

EVERYONE: Final[tuple[int, ...]] = ()  # as the neighbours whom a frame is for
_OVERRUN: Final = 2 * TICKS_PER_S  # more than any order's frames take


def _ignore(neighbour: int) -> None:
    pass


def any_room(frames: int) -> int:
    return frames


class LinkLayer:
    """This base class is the link layer of a device that is always listening and has its own medium access.

    It puts each frame in `outbox` at once, and the host broadcasts it. The ideal radio is such a device.
    """

    # Whether a frame reaches only those whom it is for. If so, nothing is overheard, and the link layer
    # finds the neighbours and measures the links itself.
    is_addressed: ClassVar[bool] = False
    keeps_frame_budget: ClassVar[bool] = True  # a peer may not; then no batch waits for want of frames
    needs_hellos: ClassVar[bool] = False  # though it does not overhear: it leaves measuring links to them
    relayed_frames_max: ClassVar[int] = FRAMES_PER_HOUR  # that a helper on a detour has room for at once
    is_slow_to_wake: ClassVar[bool] = False  # so an early round is no quicker than the one that is due
    late_tries_s: ClassVar[float] = 0.0  # that a message may take besides, if its first tries are lost
    hint_fields: ClassVar[int] = 0  # the length of its `time_hint`
    acknowledges: ClassVar[bool] = False  # a `Parcel`, which it tries until then, and carries with its cars
    shares_bursts: ClassVar[bool] = False  # see `share`
    # Whether a frame that is for others usually arrives too, so that a gap in sequence numbers is a loss.
    overhears: ClassVar[bool] = True

    def __init__(self, context: LinkContext) -> None:
        self.outbox: list[bytes] = []
        self.order: Order | None = None  # for a radio that sleeps; the host takes it
        self.air_bytes = 0.0  # the mote's own estimate of its energy, as so many bytes sent or heard
        # It calls this on meeting a neighbour that it could not reach for long, since their times differ.
        self.on_other_group: Callable[[int], None] = _ignore
        # It finds RAM for up to so many frames of a train, and says how many. A round's codewords share that.
        self.train_room: Callable[[int], int] = any_room
        self.ack_note = 0  # three bytes for whoever calls, where it `acknowledges`
        self.train: list[bytes] = []  # that came with the frame which is being delivered
        self._budget = context.budget
        self.mesh_key = context.config.mesh_key  # mote/keys.py sets this and the next
        self.next_key = b""

    @staticmethod
    def messages_in(frame: bytes) -> list[bytes]:
        """Those that a frame on the air carries, as anyone can tell without a key."""
        return [frame]

    def start(self, deliver: Deliver) -> None:
        """The mote has booted."""

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        """`kind` is the type of the frame's message. The frame is within the budget."""
        self._budget.charge()
        self.outbox.append(frame)

    def post(self, parcel: Parcel, to: int) -> None:
        """As `send`, for a round that works by whole exchanges (mac.py). So are the next three."""
        self.send(parcel.frame, parcel.kind, (to,))

    def withdraw(self, parcel: Parcel, to: int) -> None:
        """It need no longer go, and nobody is told of its end."""

    def expect_calls(self, reason: str, period_s: float, in_s: int, for_s: int) -> None:
        """Listen about so often, from then and for so long."""

    def note_connected(self, lacks_motes: bool) -> None:
        """The mote has just reached most of the mesh."""

    def can_share(self) -> bool:
        """Whether it would take a burst for several neighbours just now."""
        return False

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        """Send these frames once, each for the neighbours named with it. Later frames follow them."""

    def note_bytes(self, count: int) -> None:
        """The mote has sent or heard so many bytes."""
        self.air_bytes += count

    def read_clock(self, clock_s: float) -> None:
        """A call into the mote begins."""

    def resume(self, result: Result) -> None:
        """The radio has carried out the last order."""

    def poll(self) -> None:
        """A call into the mote is ending, and may have given the link layer something new to do."""

    def hold_back(self) -> None:
        """What this call has left for the radio must not go, and the budget counts as spent."""
        self.outbox.clear()

    def allow_for_line(self, s_per_byte: float) -> None:
        """Its radio is beyond a line, which its orders and their outcomes take so long to cross."""

    def expects_jumps(self) -> bool:
        """Whether it has been reading the clock so often that a late result is mostly a jump."""
        return False

    def latency_s(self, neighbour: int) -> float:
        """How long a frame may wait for that neighbour to wake."""
        return 0.0

    def is_sending(self, kind: type) -> bool:
        """Whether a frame of that kind is still waiting to go."""
        return False

    def cancel(self, kind: type, neighbour: int) -> None:
        """Frames of that kind need no longer reach that neighbour."""

    def measure(self, neighbour: int) -> None:
        """Learn more of that link, where only use measures one."""

    def try_briefly(self, neighbour: int) -> None:
        """What now waits for that neighbour is worth only a try or two."""

    def failures(self, neighbour: int) -> int:
        """How many times in a row it has given up on that neighbour, unless it `overhears`."""
        return 0

    def note_unheard(self) -> None:
        """No neighbour has answered the mote."""

    def is_under(self, key: bytes, sender: int, frame: bytes) -> bool:
        """Whether a frame that has just come off the air shows that its sender uses that key."""
        return open_frame(key, sender, frame) is not None

    def rejoin(self) -> None:
        """The mote has been out of touch with the mesh for long, and can now be understood again."""

    # Across a reboot

    def time_hint(self) -> tuple[int, ...] | None:
        """What it would need of its time after a reboot. With None, the mote keeps no hint at all."""
        return None

    def renew_hint(self, peers: Collection[int]) -> None:
        """The next is to be written anyway, and should have these."""

    def resume_time(self, hint: tuple[int, ...], peers: Collection[int]) -> bool:
        """Return whether the hint is recent enough to be tried, against these peers of the last tree."""
        return False

    # How the round is going

    def enter_round(self) -> None:
        """The mote has heard of a round, or started one. Frames of any earlier round are of no use now."""

    def note_in_round(self, mote: int) -> None:
        """A message of this mote's round has come from that neighbour."""

    def note_child(self, mote: int) -> None:
        """That neighbour has just joined the round's tree below this mote."""

    def note_subtree(self, motes: int, parent: int | None) -> None:
        """The mote has reported for so many, itself included. The more they are, the more wait on it."""

    def note_helping(self) -> None:
        """The mote is on a detour between two others, and will pass on their codewords."""

    def note_distant_step(self, parent: int, step: int) -> None:
        """The decision has come by a detour, and says that the parent's `last_step` was this."""

    def note_parents_step(self, parent: int, step: int) -> None:
        """The same, where the decision has come straight from the parent."""

    def last_step(self) -> int:
        """By how much it last moved the time that it shares with its neighbours, in its own units."""
        return 0

    def note_absent(self, motes: int) -> None:
        """Before `leave_round`: so many members of the roster were not in the round."""

    def linger(self, seconds: float) -> None:
        """After `leave_round`: the decision may need this mote as a helper for so long."""

    def leave_round(self, source: int | None, children: Sequence[int], has_sealed: bool) -> None:
        """The mote's part is over, but for telling `children`.

        `source` is whom the decision came from: its parent, itself if it is the root, or None if none came.
        """

    def opening_round_s(self) -> float:
        """If the survey has just begun and the layer needs an early first round, the wait for it. Else 0."""
        return 0.0

    def retry_every_s(self) -> float:
        """How far apart the agreed times for retrying a round are, or 0 if a round can begin at any time."""
        return 0.0

    def period_s(self, longest_s: float) -> float:
        """For a root: the wait that it should announce for the next round, which is at most so long."""
        return longest_s

    def expect_round(self, in_s: float, took_s: float = 0.0) -> float:
        """A round is due in about so long, and the last took so long. Return the wait on which all agree."""
        return in_s


def _ticks_max(order: Order) -> int:
    """If an order that keeps the radio on seems to have taken longer, the clock has jumped."""
    return (
        order.tone if isinstance(order, Send) else order.most if isinstance(order, Listen) else 0
    ) + _OVERRUN


class DutyCycled(LinkLayer):
    """A link layer that drives the radio itself. It is written as a coroutine, like a Contiki protothread.

    `run` yields one order after another, and is sent the result of each. While the order `is_idle`, anything
    that sets `has_news` ends it early, with a result in which nothing happened.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.now = 0  # in ticks
        self.has_news = False
        self.is_idle = False
        self.has_jumped = False  # the clock, while the radio was on, so that no sample was late to show it
        self._given: Order = Sleep((), FOREVER)
        self._given_at = 0
        self._is_running = False

    def run(self) -> Steps:
        raise NotImplementedError

    def start(self, deliver: Deliver) -> None:
        self.deliver = deliver
        self._steps = self.run()
        self._give(next(self._steps))

    def note_bytes(self, count: int) -> None:
        """It goes by the time for which the radio is on instead."""

    def read_clock(self, clock_s: float) -> None:
        self.now = int(clock_s * TICKS_PER_S // 1)

    def resume(self, result: Result) -> None:
        elapsed = self.now - self._given_at
        is_jump = not isinstance(self._given, Sleep) and not 0 <= elapsed <= _ticks_max(self._given)
        self.has_jumped |= is_jump
        self._account(0 if result.is_late or is_jump else max(elapsed, 0))
        self.has_news = self.is_idle = False
        self._is_running = True
        try:
            self._give(self._steps.send(result))
        finally:
            self._is_running = False

    def poll(self) -> None:
        if self.has_news and self.is_idle and not self._is_running:
            self.resume(NOTHING)

    def _give(self, order: Order) -> None:
        if isinstance(order, Send):
            for _ in order.frames:
                self._budget.charge()
        self.order = self._given = order
        self._given_at = self.now

    def _account(self, elapsed: int) -> None:
        order = self._given
        on_s = elapsed / TICKS_PER_S
        if isinstance(order, Sleep):
            on_s = sum(elapsed / sampling.period * sampling.window_s for sampling in order.samplings)
        self.air_bytes += on_s / BYTE_S
        self.note_on_time(on_s)

    def note_on_time(self, seconds: float) -> None:
        """The radio has been on for so long."""
