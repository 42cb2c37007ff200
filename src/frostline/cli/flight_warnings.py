"""The warnings that a flight prints for its operator, each with what must be done about it.

Lost readings are worded in drone/archive/sources.py, since `export` and `health` print those too.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, NamedTuple

from frostline.cli.flight_report import some, some_motes
from frostline.cli.next_route import advice_of
from frostline.drone.coverage import id_ranges
from frostline.drone.flight import MERGE_THE_NEWEST, WAY_ON, why_old
from frostline.drone.orders import MAY_LACK_RETIREMENTS, NAME_THE_MOTES
from frostline.formats.survey import HOUR_S
from frostline.formats.version import FORMAT
from frostline.geo.geography import UNKNOWN, Geography

# In the order in which to act: no flight helps while the clock or the archive is wrong.
CLOCK, ARCHIVE, MOTES, AGAIN = KINDS = "CHECK CLOCK", "OLD ARCHIVE", "CHECK MOTES", "FLY AGAIN"

_MEET_OR_RETIRE = "fly over them, and --retire those that are gone"

_Facts = Mapping[str, Any]
_Namer = Callable[[Iterable[int]], str]


class FlightWarning(NamedTuple):
    kind: str
    what: str
    do: str

    def __str__(self) -> str:
        return f"{self.kind}: {self.what}\n  -> {self.do}"


def warnings_of(facts: _Facts, geography: Geography = UNKNOWN) -> list[FlightWarning]:
    """All the warnings that a flight's `facts` call for, sorted by kind.

    A flight that met nobody, or that has more sorties to come, has only some of the facts.
    """
    name = partial(some_motes, geography=geography)
    found = [*_of_the_radio(facts, name), *_of_the_clock(facts, name), *_of_the_archive(facts, name)]
    found += *_of_the_devices(facts, name), *_of_the_retired(facts, name), *_of_the_roll_call(facts, name)
    if facts.get("is_dated") and "hours" in facts:
        found += _of_the_readings(facts, geography)
    return sorted(found, key=lambda one: KINDS.index(one.kind))


def has_fallen_short(facts: _Facts, warnings: Iterable[FlightWarning]) -> bool:
    """Whether the operator must fly again, so that `fly` exits with 1."""
    if any(one.kind == AGAIN for one in warnings):
        return True
    if facts.get("paused"):  # a flight that goes on may yet meet enough motes
        return bool(facts["is_last"] or facts["stalled"])
    return not facts.get("has_a_cover") or any(facts[one] for one in ("open_gaps", "not_sealing", "stalled"))


def _of_the_radio(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    if facts["flight"] is None and not facts["other_formats"]:
        yield FlightWarning(
            AGAIN, "no mote of this survey answered", "check the radio, its channel, and --wait"
        )
    if facts.get("may_have_missed_motes"):
        yield FlightWarning(
            AGAIN,
            f"the drone may have passed motes unheard: {facts['radio_trouble']}",
            "fly this again" if facts.get("paused") else "if any are missing, make another flight",
        )
    elif facts.get("paused") and facts["cut_short"] and facts["sorties"]:
        yield FlightWarning(
            AGAIN,
            "a signal cut this sortie short, so a roll call does not count it as flown",
            "fly the rest under the same --sortie, or if its route was done, give that within reach of any"
            " mote and let it end by itself",
        )
    if facts.get("has_given_up_a_flight"):
        yield FlightWarning(
            AGAIN,
            "the flight that waited for a sortie could not go on, so this is a new one",
            "fly every sortie of it whole, or a roll call will write off the motes that only that one met",
        )
    if motes := name(facts.get("heard_but_not_visited", ())):
        yield FlightWarning(
            AGAIN,
            f"heard motes {motes}, but they answered no request: they left the drone's reach, or replayed"
            " frames have used up their replies, or they are of another survey",
            "if they are yours, stay longer over them",
        )


def _of_the_clock(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    if not (clock := facts.get("clock")):
        return
    lead_s = clock["median_lead_s"]
    votes = (
        f"{clock['agreeing']:,} of {clock['motes']:,} motes agree with the drone's clock, which is"
        f" {abs(lead_s) / HOUR_S:,.2f} hours {'ahead of' if lead_s > 0 else 'behind'} their median"
    )
    undated = "the flight has no date, and confirms no hour"
    if clock["sorties_differ"]:
        yield FlightWarning(
            CLOCK,
            f"{undated}: the motes show that this sortie's clock is not that of an earlier one",
            "set this machine's clock right, and fly again with --trust-clock",
        )
    elif not facts["is_dated"] and not clock["motes"]:
        yield FlightWarning(
            AGAIN, f"{undated}: no visit lasted until the clocks were compared", "fly nearer to the motes"
        )
    elif not facts["is_dated"] and clock["misled"]:
        yield FlightWarning(
            CLOCK,
            f"{undated}: {clock['misled']:,} motes agree with it only since a wrong clock has set them",
            "set this machine's clock right, and fly again with --trust-clock",
        )
    elif not facts["is_dated"]:
        yield FlightWarning(
            CLOCK,
            f"{undated}: only {votes}. It took all that the motes hold, but set no clock and called no roll",
            "set this machine's clock right and fly again, with --trust-clock if it is the motes that are"
            " wrong",
        )
    else:
        if clock["motes"] and 2 * clock["agreeing"] <= clock["motes"]:
            yield FlightWarning(
                CLOCK,
                f"--trust-clock set the motes' clocks, though only {votes}. If it is wrong, readings will be"
                " misdated and an hour may be called complete that is not",
                "check this machine's clock now. If it is wrong, set it right, and fly again at once with"
                " --trust-clock",
            )
        if (motes := name(clock["not_set"])) and not facts.get("has_old_record"):
            yield FlightWarning(
                CLOCK,
                f"not set at motes {motes}, which were met before most had agreed with the drone's",
                "next time check it and give --trust-clock, or fly the other way over most motes",
            )
        if misdated := clock["misdated_flights"]:
            yield FlightWarning(
                CLOCK,
                f"flights {some(misdated)} had another clock than this, and no longer confirm any hour",
                "if it is this machine's clock that is wrong, set it right and fly again with --trust-clock",
            )


def _of_the_archive(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    if facts.get("has_old_record"):
        motes = name(facts["newer_rosters"])
        why = f"motes {motes} have shown a roster or a key that it never made" if motes else why_old(())
        yield FlightWarning(ARCHIVE, f"no mote counts, since {why}", WAY_ON)
    elif facts.get("has_missed_a_flight") and not facts["surely_lacks_a_flight"]:
        yield FlightWarning(
            AGAIN,
            "motes tell of visits by an earlier release that may have been another team's, so a flight"
            " confirms no hour and calls no roll unless it meets nearly all",
            "merge any other team's archive, or else meet or --retire each of motes"
            f" {name(facts['yet_to_meet'])}",
        )
    elif facts.get("has_missed_a_flight"):
        yield FlightWarning(
            ARCHIVE,
            "it lacks a flight that motes tell of, so a flight confirms no hour and calls no roll unless it"
            " meets nearly all",
            f"{MERGE_THE_NEWEST}. If the newest is lost, meet or --retire each of motes"
            f" {name(facts['yet_to_meet'])}; if over half a quorum are wiped or retired first, the hours near"
            " that flight stay unconfirmed",
        )
    elif facts.get("has_lacked_a_flight"):
        yield FlightWarning(
            ARCHIVE,
            "it lacks a flight that motes have told of. All motes have now been met, so its verdicts stand",
            f"{MERGE_THE_NEWEST}. If the newest is lost, go on with this one",
        )
    if motes := name(facts.get("not_told_fetched", ())):
        yield FlightWarning(
            MOTES,
            f"motes {motes} were not told that their readings are home, since another program was reading"
            " the archive. They keep those readings until their next visit",
            "if they are short of room, close that program, and fly over them again",
        )
    key = facts.get("key")
    if facts.get("may_lack_retirements") and key and key["next"] > key["in_use"]:
        yield FlightWarning(ARCHIVE, f"the key is NOT changed, since {MAY_LACK_RETIREMENTS}", NAME_THE_MOTES)


def _of_the_devices(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    formats = facts.get("other_formats", {})
    for found in sorted(set(formats.values())):
        motes = some(sorted(mote for mote, its in formats.items() if its == found))
        if found > FORMAT:
            what = f"refused motes {motes}: their format {found} is newer than the drone's {FORMAT}"
            yield FlightWarning(MOTES, what, "upgrade Frostline on this machine")
        else:
            what = f"motes {motes} refused this drone: its format {FORMAT} is newer than their {found}"
            yield FlightWarning(MOTES, what, "fly with their release, or upgrade them")
    if unknown := facts.get("unknown_but_heard"):
        what = f"heard motes {some(unknown)}, which this survey's file lacks"
        yield FlightWarning(MOTES, what, "give the drone the newest file")
    for board in facts.get("other_boards", ()):
        yield FlightWarning(
            MOTES,
            f"mote {name([board['mote']])} has the radio {board['own_eui64'] or 'in its settings'}, and"
            f" {board['eui64'] or 'one with no EUI-64'} answered for it. That board does not count, and"
            " takes no readings",
            "switch it off, or give it a new id with `frostline provision --add`",
        )
    if motes := name(facts.get("twins", ())):
        yield FlightWarning(
            MOTES,
            f"motes {motes} share an id with another device, so they only relay, and a roll call writes them"
            " off",
            "fly over each while the other is off; then switch the other off, erase this one's flash, and"
            " call the roll",
        )
    if motes := name(facts.get("replaced", ())):
        yield FlightWarning(
            MOTES,
            f"motes {motes} have another flash than when last met, and are behind",
            "if they were not wiped, restored or replaced, two devices share an id: fly over each while the"
            " other is off; then switch one off, and erase the other's flash",
        )
    if motes := name(facts.get("suspects", ())):
        yield FlightWarning(
            MOTES,
            f"motes {motes} gave false data, which was dropped",
            "look at those devices. If they may be in other hands, --retire them with --new-key",
        )


def _of_the_retired(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    heard = facts.get("retired_but_heard", ())
    if heard:
        yield FlightWarning(
            MOTES,
            f"retired but speaking: motes {name(heard)}. They get no new key, and may keep others from"
            " counting",
            "switch them off and --retire them again, or --reinstate them",
        )
    if motes := name(mote for mote in facts.get("retired_but_awaited", ()) if mote not in heard):
        yield FlightWarning(
            MOTES,
            f"motes {motes} are retired, but may speak, and so keep others from counting",
            "--reinstate them, or --retire them again if they are gone",
        )
    if unnamed := [mote for mote in facts.get("unnamed", ()) if mote not in heard]:
        yield FlightWarning(
            MOTES,
            f"motes {name(unnamed)} are new since you named all your motes, so they count as retired",
            f"if they are yours, fly over them with --reinstate {id_ranges(unnamed)} --roll-call, and"
            " otherwise --retire them",
        )
    if motes := name(facts.get("retired_with_key", ())):
        yield FlightWarning(
            MOTES,
            f"retired with the key: motes {motes} were given the one in use before they were retired",
            "if they may be in other hands, change it with --new-key",
        )
    if owed := facts.get("owed_key"):
        yield FlightWarning(
            MOTES,
            f"motes {name(owed)} missed a change of key, and are cut off",
            "check that they are still yours, and not retired in a flight that this archive lacks. Then fly"
            f" over them with --give-key {id_ranges(owed)}, and with --roll-call if one has written them off",
        )
    if (in_service := facts.get("in_service")) and in_service["motes"] > in_service["most"]:
        yield FlightWarning(
            MOTES,
            f"{in_service['motes']:,} motes are in service, and this survey's settings suit"
            f" {in_service['most']:,} at most, so sealing may stop",
            "--retire the dead, and add no more",
        )


def _of_the_roll_call(facts: _Facts, name: _Namer) -> Iterator[FlightWarning]:
    if (call := facts.get("roll_call")) and not call["stands"]:
        yield FlightWarning(
            AGAIN,
            f"the roll call fell short, and wrote nobody off. It heard {call['members_heard']:,} of the"
            f" roster's {call['members']:,} and {call['heard']:,} in all, and needs more than half and"
            f" {facts['quorum']:,}",
            "call it over the whole basin, and --retire the motes that are gone for good",
        )
    if motes := name(facts.get("spared", ())):
        how = "" if facts["may_have_missed_motes"] else ", and number the sorties, as in --sortie 2/3"
        if facts["is_call_inherited"]:
            how = ", and give --roll-call again if its first sortie is cut short"
        yield FlightWarning(
            AGAIN,
            f"no roll call: it would write off motes {motes}, which the drone may not have listened for",
            f"if they are gone, --retire them, or fly the roll call again{how}",
        )
    if motes := name(facts.get("with_declined_key", ())):
        yield FlightWarning(
            AGAIN,
            f"no roll call: motes {motes} were given a key that will not be used, which the next visit takes"
            " back",
            "fly the roll call again",
        )
    if (key := facts.get("key")) and key["next"] > key["in_use"] and not facts["may_lack_retirements"]:
        what = f"the key is NOT changed yet; number {key['next']} waits for a roll call that stands"
        yield FlightWarning(AGAIN, what, "fly over the whole basin with --roll-call")
    if facts.get("is_key_untold"):
        what = "the key is NOT changed yet, since no mote was in reach to be told of the roll call"
        yield FlightWarning(AGAIN, what, "fly over any mote, which passes it on")
    if wanted := facts.get("awaits_recovery"):
        what = f"after the recovery no mote counts until {wanted:,} more have been met or retired"
        yield FlightWarning(AGAIN, what, _MEET_OR_RETIRE)
    if wanted := facts.get("awaits_old_roster"):
        yield FlightWarning(
            AGAIN,
            f"an old roster is open again: motes that it lacks do not count until {wanted:,} more have been"
            " met or retired",
            _MEET_OR_RETIRE,
        )


def _of_the_readings(facts: _Facts, geography: Geography) -> Iterator[FlightWarning]:
    if stuck := facts["not_sealing"]:
        yield FlightWarning(
            MOTES,
            f"motes {some_motes(stuck, geography)} have had readings pending for over three hours, and no"
            " reading of that time has sealed",
            "if motes have died, call the roll. Otherwise look at their links in `frostline health`",
        )
    elif stalled := facts["stalled"]:
        yield FlightWarning(
            MOTES,
            f"the last rounds of motes {some_motes(stalled, geography)} have sealed no reading",
            "if motes have died, call the roll. Otherwise look at their links in `frostline health`",
        )
    if motes := facts.get("overloaded"):
        yield FlightWarning(
            MOTES,
            f"motes {some_motes(motes, geography)} say that within the window the mesh was offered more"
            " readings than it could seal in time",
            "if that goes on, log less often or fly more often, since only its source has a late reading",
        )
    if awaited := facts["awaited"]:
        yield FlightWarning(
            AGAIN,
            f"this flight has not put the next off, since motes {some_motes(awaited, geography)} may hold"
            " sealed readings that it could not fetch",
            _MEET_OR_RETIRE,
        )
    motes, quorum, advice = facts["motes"], facts["quorum"], advice_of(facts, geography)
    is_short = any(hour["missing_rank"] for hour in facts["hours"])
    if may_hold := [mote for mote in facts["may_hold"] if mote not in awaited]:
        yield FlightWarning(
            AGAIN,
            f"motes {some_motes(may_hold, geography)} may have the only shares of readings that could not"
            " seal, so the deadline stays until they are met",
            advice if advice and not is_short else f"{_MEET_OR_RETIRE}, or call the roll",
        )
        advice = advice if is_short else None
    if facts["has_old_record"] or facts["has_missed_a_flight"]:
        return  # no other route would help
    if short := [f"{h['hour']} lacks {h['missing_rank']}" for h in facts["hours"] if h["missing_rank"]]:
        yield FlightWarning(
            AGAIN,
            f"some hours need the shares of more motes: {some(short)}",
            advice
            or "fly again later, or elsewhere: no mote on this route that answered has what is missing",
        )
    elif not motes["current"] + motes["behind"]:
        yield FlightWarning(
            AGAIN, "no mote on this route answered", advice or "fly again later, or elsewhere"
        )
    elif advice:
        yield FlightWarning(AGAIN, "too few motes were met", advice)
    elif facts["gaps"] and facts["has_a_cover"] and not motes["silent"]:
        return  # which the line of the gap says
    elif not facts["has_a_cover"] or any(last >= facts["hours"][0]["hour"] for _, last in facts["gaps"]):
        yield FlightWarning(
            AGAIN,
            "all that is known of is home, but there may be more",
            f"one flight must hear {quorum:,} current",
        )
    elif facts["open_gaps"]:
        yield FlightWarning(
            AGAIN,
            f"no {quorum:,} motes on this route still hold all that sealed since the gap",
            "fly over the other motes soon, with --roll-call if some are gone",
        )
