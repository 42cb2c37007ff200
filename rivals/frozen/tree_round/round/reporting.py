"""The phases before the assignment: a mote collects its children's reports, and sends their sum upwards.

A parent takes one report from a child, and only under the nonce with which that child joined.
"""

from math import ceil
from zlib import crc32

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.frames import (
    ID_FRAGMENTS,
    Coded,
    Fragment,
    FragmentRequest,
    Phase,
    RankReport,
    SubtreeReport,
)
from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.disseminator import LONG_BURST
from frostline.mote.events import DropReason
from frostline.mote.round.aggregate import add_reports, is_plausible, without_sums
from frostline.mote.round.census import Census
from frostline.mote.round.collect import Collector
from frostline.mote.round.participant import Participant, Role
from frostline.mote.round.phase import NOTHING_YET, RoundPhase
from frostline.mote.round.relay_cost import RelayCost
from frostline.mote.round.transport import Convergecast
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import STEP_S

WATCHED_MOTES_MIN = 12  # a subtree this large and its parent watch over each other
_ID_PATIENCE = 3  # times that for a child's readings, since its whole subtree is uncounted without its ids


class Collecting(RoundPhase):
    """The phase in which a mote takes its children's reports, and the readings that they forward."""

    def __init__(self, participant: Participant, tree: Tree, collector: Collector, cost: RelayCost) -> None:
        self.collector = collector
        self.census = Census()
        self._participant = participant
        self._tree = tree
        self._cost = cost

    def awaited(self) -> list[int]:
        return self._tree.unreported()

    def on_fragment(self, sender: int, fragment: Fragment) -> None:
        child = self._tree.children.get(sender)
        if not child or child.report:
            return
        if fragment.number < ID_FRAGMENTS:
            self.collector.hold(child, fragment, self._tree.children.values())
        elif self._tree.is_living_child(sender) and not child.is_named:
            self.census.hold(child, fragment, self._tree.children.values())

    def on_rank_report(self, sender: int, report: RankReport) -> None:
        if child := self._tree.children.get(sender):
            child.has_answered = True

    def on_report(self, sender: int, report: SubtreeReport) -> bool:
        is_new = not self._tree.children[sender].report
        if is_new and not self._take(sender, report):
            return False
        _acknowledge(self._tree, sender, report)
        return is_new

    def _take(self, sender: int, report: SubtreeReport) -> bool:
        """Return False if the report is invalid, or if more of its ids or readings have been asked for."""
        tree = self._tree
        child = tree.children[sender]
        is_valid = is_plausible(report, self._participant.config.deployed, self.collector.batch_readings)
        if report.join_nonce != child.join_nonce or not is_valid:
            tree.drop(sender, DropReason.INVALID_MESSAGE)  # it has another parent after all
            return False
        # Ids and readings are left out if they take too long to come. Each fragment that comes earns a try.
        tries = tree.radio.neighbours.retry_policy(sender).tries
        missing = self.census.collect(sender, tree.children, report)
        if missing and child.id_tries < _ID_PATIENCE * tries + len(child.id_fragments):
            child.id_tries += 1
            tree.router.send(FragmentRequest(child.join_nonce, 0, missing), sender)
            return False
        child.report_tries += 1
        is_in_time = child.report_tries < tries + len(child.fragments)
        if is_in_time and (missing := self.collector.collect(sender, child, report)):
            tree.router.send(FragmentRequest(child.join_nonce, missing), sender)
            return False
        child.report = report._replace(ids=b"")
        child.id_fragments.clear()
        return True

    def release(self) -> None:
        """The round is over, so the readings of others need no longer be kept in RAM."""
        self.collector = self.collector.emptied()
        self.census.release()

    def aggregate(self) -> SubtreeReport:
        """Close this mote's batches, and add its own report to its children's."""
        below = [child.report for child in self._tree.children.values() if child.report]
        report = add_reports(self._own_report(), below)
        own = None if self._participant.role is Role.RELAY_ONLY else self._participant.config.mote
        report = self.census.close(own, self._tree.children, report)
        heavy = [
            mote
            for mote, child in self._tree.living_children()
            if child.report and 4 * child.report.motes > report.motes
        ]
        if self._tree.radio.is_addressed:
            heavy += [] if self._tree.parent is None else [self._tree.parent]
            heavy = list(map(self._tree.router.stand_in, heavy))  # each hop of a detour repairs its losses
        own_budget = self._cost.batch_budget(report, heavy, self._tree.is_fading, below)
        budgets = [own_budget, *(each.batch_budget for each in below)]
        for child in self._tree.children.values():
            child.report = child.report and without_sums(child.report)
        return report._replace(batch_budget=min(budgets))

    def _own_report(self) -> SubtreeReport:
        participant = self._participant
        participant.take_role()
        is_alone = self._tree.parent is None and not self._tree.living_children()
        own, backlog = participant.choose_readings(is_alone)
        self.collector.close_batches(own, is_root=self._tree.parent is None)
        log_load = self._cost.log_load()
        return SubtreeReport(
            join_nonce=self._tree.join_nonce,
            motes=1,
            relay_only=int(participant.role is Role.RELAY_ONLY),
            members=int(participant.role is Role.MEMBER),
            batches=self.collector.batches,
            batch_budget=0,
            max_age_hours=min(max(ceil(participant.oldest_sent_s() / HOUR_S), 0), AGE_HOURS_MAX),
            backlog=backlog,
            log_load_sum=log_load,
            log_load_max=log_load,
            faded=int(self._tree.radio.neighbours.faded_hours > 0),
            readings=len(self.collector.forwarded) // READING_BYTES,
            readings_crc=crc32(self.collector.forwarded),
            twin=self._tree.twin,
            in_doubt=int(participant.is_in_doubt),
        )


class Reported(RoundPhase):
    """The phase in which a mote sends its report and its leftover readings, and awaits the assignment."""

    def __init__(
        self, tree: Tree, convergecast: Convergecast, collecting: Collecting, report: SubtreeReport
    ) -> None:
        self._tree = tree
        self._convergecast = convergecast
        self._collector = collecting.collector
        self._census = collecting.census
        self._report = report
        self._is_waiting = True
        self._asked = (
            FragmentRequest(0, 0),
            0.0,
        )  # for which fragments, and until when they may be on their way

    def send(self) -> None:
        """A long burst into a link that may be dead waits until the parent asks for it."""
        is_unsure = self._tree.is_fading and self._tree.radio.overhears
        needed = self._collector.fragments_needed
        self._send(0 if is_unsure and needed >= LONG_BURST else needed, self._census.fragments_needed)

    def send_to_new_parent(self, report: SubtreeReport) -> None:
        self._report = report
        self.send()

    def _send(self, fragments: int, id_fragments: int) -> None:
        tree = self._tree
        assert tree.parent is not None
        wanted: list[tuple[Census | Collector, int]] = [
            (self._census, id_fragments),
            (self._collector, fragments),
        ]
        for stream, count in wanted:
            needed = min(count, stream.fragments_needed)
            for _ in range(tree.radio.neighbours.with_redundancy(needed, tree.router.stand_in(tree.parent))):
                tree.router.send(stream.next_fragment(), tree.parent)
        self._convergecast.send_report(self._report)

    def awaited(self) -> list[int]:
        parent = self._tree.parent
        return [parent] if parent is not None and self._report.motes >= WATCHED_MOTES_MIN else []

    def on_fragment_request(self, sender: int, request: FragmentRequest) -> None:
        """On a slow detour, copies of the report bring copies of the request."""
        tree = self._tree
        has_crossed = request == self._asked[0] and tree.timers.now_s < self._asked[1]
        if sender == tree.parent and request.join_nonce == tree.join_nonce and not has_crossed:
            way_s = tree.router.round_trip_s(sender) / tree.timers.timeout_scale
            self._asked = request, tree.timers.now_s + way_s
            self._send(request.fragments, request.id_fragments)

    def on_report(self, sender: int, report: SubtreeReport) -> bool:
        _acknowledge(self._tree, sender, report)
        return False

    def on_coded(self, sender: int, coded: Coded) -> None:
        if sender == self._tree.parent and not coded.is_repeated:
            self._tree.timers.within(STEP_S / 4, self._ask_for_assignment)

    def _ask_for_assignment(self) -> None:
        if self._is_waiting and self._tree.parent is not None:
            self._tree.router.send(NOTHING_YET, self._tree.parent)

    def stop(self) -> None:
        self._is_waiting = False
        self._collector.forwarded = b""  # the parent has them, and codewords need their room
        self._census.release()
        self._convergecast.stop()


def _acknowledge(tree: Tree, child: int, report: SubtreeReport) -> None:
    tree.answered(child)
    tree.ack(Phase.REPORT, child, 0 if report.motes > 1 else tree.radio.coalesce_s)
