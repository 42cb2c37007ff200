"""The operator's *orders* for a real flight, such as to retire motes, call the roll or change the key.

They change the *survey state*, which is what the drone remembers of rosters and keys (docs/drone.md). A
flight is *paused* between its sorties.
"""

import secrets
from collections.abc import Sequence
from typing import NamedTuple

from frostline.drone.flight import WAY_ON
from frostline.drone.sorties import Changes, Paused, Sortie, place_in
from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.mote.time.clock import LAST_S

MAY_LACK_RETIREMENTS = "the archive has missed a flight, which may have retired motes"
NAME_THE_MOTES = (
    "repeat any such --retire, and any --reinstate; to change the key, merge the newest archive, or fly"
    " with --new-key-for and the ids of all your motes (with --recover instead, if motes are yet to be met or"
    " a newer archive is lost)"
)
_MARK_BITS = 48  # so that no two copies of a record mark their retirements alike


class Orders(NamedTuple):
    """What the operator tells a real drone."""

    wait_s: float  # of real time, or of a co-processor's
    roll_call: bool
    retire: Sequence[int]
    new_key: bool
    trust_clock: bool
    sortie: Sortie
    start_over: bool = False  # though a flight waits for another sortie
    trust_layout: bool = False
    reinstate: Sequence[int] = ()
    recover: Sequence[int] | None = None
    new_key_for: Sequence[int] | None = None
    give_key: Sequence[int] = ()  # which holds for one sortie

    @property
    def named(self) -> Sequence[int] | None:
        """The operator's list of all the motes that they still have, or None if they gave no list."""
        return self.new_key_for if self.recover is None else self.recover

    @property
    def changes(self) -> Changes:
        recover, key_for = (
            None if ids is None else frozenset(ids) for ids in (self.recover, self.new_key_for)
        )
        return Changes(frozenset(self.retire), frozenset(self.reinstate), recover, self.new_key, key_for)

    def inherits_a_call(self, paused: Paused) -> bool:
        """Whether a roll call is due only because the `paused` flight ordered one, and these orders do not.

        The operator may have given that flight up, and be flying a routine one.
        """
        is_asked_for = self.roll_call or self.new_key or self.named is not None
        return paused.roll_call and not is_asked_for and (self.sortie.is_first or paused.is_call_inherited)

    def after(self, paused: Paused) -> "Orders":
        """What is left of these orders for a later sortie of the `paused` flight, whose first made the
        changes.
        """
        roll_call = self.roll_call or paused.roll_call
        sortie = place_in(paused, self.sortie, roll_call)
        done = self._replace(retire=(), reinstate=(), recover=None, new_key=False, new_key_for=None)
        return done._replace(roll_call=roll_call, sortie=sortie)

    def require_possible(self, clock_s: float) -> None:
        """Raise `UserError` if the orders contradict each other, or confirm a clock that cannot be right."""
        if clock_s < 0 and self.trust_clock:
            raise UserError(
                "this machine's clock is before the survey's start; set it right, or fly without"
                " --trust-clock to collect what the motes hold"
            )
        if clock_s >= LAST_S and self.trust_clock:
            raise UserError(
                "this machine's clock is past the ten years that a survey lasts; set it right. If it is"
                " right, fly without --trust-clock to collect what is left, and make a new survey"
            )
        if not self.sortie.is_first and self.changes != Changes():  # the motes met before would lack the key
            raise UserError(
                "--retire, --reinstate, --recover and --new-key hold for a whole flight; give them only with"
                " --sortie first, or number 1"
            )
        if not self.sortie.is_first and self.start_over:
            raise UserError("--start-over begins a flight, and only the first --sortie does; leave one out")


def obey(orders: Orders, rosters: SurveyState, survey: Survey, clock_s: float) -> Orders:
    """Change the survey state as the operator says. Return the orders, with a roll call if that needs one."""
    # A key that waits has been given to motes, perhaps to those that are now retired.
    has_spoilt_a_key = (
        rosters.keys.next_key_epoch > rosters.keys.key_epoch and set(orders.retire) - rosters.members.retired
    )
    rosters.reinstate(survey, orders.reinstate)
    rosters.retire(survey, orders.retire, None)
    for mote in orders.retire:
        rosters.members.mark_retirement(mote, secrets.randbits(_MARK_BITS))
    if orders.recover is not None:
        rosters.recover(survey, orders.recover, clock_s)
        return orders._replace(roll_call=True)
    if orders.new_key_for is not None:
        if rosters.staleness.is_old:
            raise UserError(f"the archive is old; {WAY_ON}")
        if rosters.staleness.has_missed_a_flight:
            raise UserError(
                "the archive has motes yet to meet after a missed flight; first meet or --retire those in a"
                f" flight of its own, or else {WAY_ON}"
            )
        rosters.change_key_for(survey, orders.new_key_for)
        return orders._replace(roll_call=True)
    if orders.new_key and rosters.keys.may_lack_retirements:
        raise UserError(f"{MAY_LACK_RETIREMENTS}; {NAME_THE_MOTES}")
    if orders.new_key or has_spoilt_a_key:
        rosters.keys.change_key(may_be_a_backup=True)
    return orders
