"""What is searched, and what each search must find. Each model explains its bounds."""

from typing import NamedTuple


class Configuration(NamedTuple):
    """One search. If it `finds` a trail, the shortest must show the patterns of `story`, in order."""

    name: str
    macros: str
    finds: bool
    source: str
    story: tuple[str, ...] = ()


def _holds(source: str, name: str, macros: str) -> Configuration:
    return Configuration(f"{source}-{name}", macros, finds=False, source=f"{source}.pml")


def _finds(source: str, name: str, macros: str, *story: str) -> Configuration:
    """The name is that of the macro which breaks a rule, or states a goal or a limit."""
    macros += " " + name.upper().replace("-", "_")
    return Configuration(f"{source}-{name}", macros, finds=True, story=story, source=f"{source}.pml")


_OVERLAP = "PAGES=2"
_FAULTS = "FAULTY=4 CRASHES=1"
_LATE = "ROLL_CALLS=1"
_CHANCE = "QUORUM=3 CHANCE=1"
_ROSTERS = "ROLL_CALLS=1 ADDED=2 NEED_MAX=1"
_WIPES = "ROLL_CALLS=1 ADDED=2 NEED_MAX=1 TALLIES=1 FAULTY=2"
_MORE_WIPES = "ROLL_CALLS=2 ADDED=1 NEED_MAX=1 TALLIES=1 FAULTY=1"
_FIVE = "MOTES=5 ROLL_CALLS=1 ADDED=2 TALLIES=1 FAULTY=2"
_TWINS = "TWIN=1 DEVICES=5 REBOOTS=1 WAVES=2"
_HALF = "HALF=1 FAULTY=1 CARRIES=1"
_UNTOLD = "UNTOLD=1 FAULTY=1 CARRIES=1"
_CARRIED = "FAULTY=2 CARRIES=1"
_RETIRED = "ROLL_CALLS=1 RETIREMENTS=2 ADDED=2 NEED_MAX=1 TALLIES=1"
_GIVEN_UP = "GIVES_UP=1 PAGES=2 TALLIES=1 FAULTY=1"
_RELAPSES = "RELAPSES=1 NEED_MAX=1 TALLIES=1"
_FEW_ECHOES = "ECHOES=1 FAILS=1 VISITS=1 JOINS=1"
_TOPPED_UP = "TOPS_UP=1 FAULTY=1"
_WRITTEN_OFF = "ROLL_CALL=1 FAULTY=1"
_OWN_ROUND = "ROLL_CALL=1 FAULTY=1 OWN_ROUND=1"
_LATER = "ROLL_CALL=1 FAULTY=1 LONG=1"
_STANDINGS = "STANDINGS=1 TOPS_UP=1 FAULTY=1"

_BLIND = "cannot decode"
_DISORDER = "out of order"
_DOUBLED = "a sound mote is doubled"
_VOTE_LOST = "neither had nor awaited"
_HIDDEN = "a pending reading is hidden"
_FALSE_COMPLETE = "`complete` is false"
_FALSE_CURRENT = "falsely `current`"
_ERASED = "a promised page is erased"
_UNCOUNTED = "without its exception"

SEARCHES = (
    _holds("pages", "overlap-and-a-roll-call", "PAGES=2 ROLL_CALLS=1 NEED_MAX=1"),
    _holds("pages", "overlap-and-faults", "PAGES=2 FAULTY=1"),
    _holds("pages", "late-and-faults", "ROLL_CALLS=1 FAULTY=1"),
    _holds("pages", "two-roll-calls", "ROLL_CALLS=2 TALLIES=1"),
    _holds("pages", "three-roll-calls", "ROLL_CALLS=3 TALLIES=1 NEED_MAX=1"),
    _holds("pages", "five-motes", _FIVE),
    _holds("pages", "wipes-and-two-roll-calls", _MORE_WIPES),
    _holds("pages", "faults", _FAULTS),
    _holds("pages", "overlap", _OVERLAP),
    _holds("pages", "late", _LATE),
    _holds("pages", "chance", _CHANCE),
    _holds("pages", "rosters", _ROSTERS),
    _holds("pages", "wipes", _WIPES),
    _holds("pages", "retirements", "ROLL_CALLS=1 RETIREMENTS=2 TALLIES=1"),
    _holds("pages", "replacement", _RETIRED),
    _holds("pages", "given-up", _GIVEN_UP),
    _holds("pages", "relapses-and-a-roll-call", f"{_RELAPSES} ROLL_CALLS=1 FAULTY=4 WIPES=0"),
    _finds(
        "pages",
        "limit-relapse-and-two-roll-calls",
        f"{_RELAPSES} ROLL_CALLS=2 FAULTY=1 WIPES=0",
        "relapses",
        _BLIND,
    ),
    _finds(
        "pages",
        "limit-relapse-and-added-motes",
        f"{_RELAPSES} ROLL_CALLS=1 FAULTY=2 ADDED=2",
        "relapses",
        _BLIND,
    ),
    _finds("pages", "limit-retired-motes-speak", _RETIRED, "is retired", _BLIND),
    _finds("pages", "mutant-counts-after-giving-up", _GIVEN_UP, "is given up", "counts again", _BLIND),
    _finds("pages", "mutant-one-vote-fewer", _LATE, _BLIND),
    _finds("pages", "mutant-vote-before-sync", _FAULTS, "crashes", _BLIND),
    _finds("pages", "mutant-siblings-share", _LATE, "a copy", _BLIND),
    _finds("pages", "mutant-row-from-the-tree", _LATE, "by the second tree", _BLIND),
    _finds("pages", "mutant-weights-drawn-again", _CHANCE, "with new weights", _BLIND),
    _finds("pages", "mutant-no-room-for-chance", _CHANCE, _BLIND),
    _finds("pages", "mutant-owners-own-shape", _LATE, "tally 1 seals", _BLIND),
    _finds("pages", "mutant-unsealed-shares-go-first", _LATE, "drops an unsealed share", _BLIND),
    _finds("pages", "mutant-name-from-a-counter", _OVERLAP, "counts from the past", _BLIND),
    _finds("pages", "mutant-vote-names-no-page", _OVERLAP, _BLIND),
    _finds("pages", "mutant-no-receipt", _OVERLAP, "the source seals by page 1", _BLIND),
    _finds("pages", "mutant-strangers-are-members", _LATE, "makes roster 1", _BLIND),
    _finds("pages", "mutant-vote-names-no-roster", _ROSTERS, "seals page 0 under roster 0", _BLIND),
    _finds("pages", "mutant-votes-under-an-old-roster", _ROSTERS, "seals page 0 under roster 0", _BLIND),
    _finds("pages", "mutant-no-majority", _ROSTERS, "seals page 0 under roster 0", _BLIND),
    _finds("pages", "mutant-doubt-is-ignored", _WIPES, "is wiped", _BLIND),
    _finds("pages", "mutant-any-roster-ends-doubt", _MORE_WIPES, "is wiped", "adopts roster 1", _BLIND),
    _finds("pages", "goal-seals-after-a-roll-call", _LATE, "seals page 0 under roster 1"),
    _finds("pages", "goal-another-owner-seals", _LATE, "tally 1 seals"),
    _finds("pages", "goal-both-pages-seal", _OVERLAP, "seals page", "seals page"),
    _holds("sets", "twins-and-reboots", _TWINS),
    _holds("sets", "twins", "TWIN=1 WAVES=2"),
    _holds("sets", "sound", "WAVES=2"),
    _finds("sets", "mutant-votes-are-summed", "WAVES=2", "a vote counts twice"),
    _finds("sets", "mutant-here-is-sent-again", "WAVES=2", "a sound mote is doubled"),
    _finds("sets", "mutant-plain-union", _TWINS, "twins are counted"),
    _finds("sets", "mutant-only-the-owner-compares", _TWINS, "twins are counted"),
    _finds("sets", "mutant-doubled-goes-apart", _TWINS, "twins are counted"),
    _finds("sets", "mutant-doubled-is-counted", _TWINS, "twins are counted"),
    _finds("sets", "mutant-new-wave-keeps-doubled-votes", _TWINS, "another wave", "twins are counted"),
    _finds("sets", "goal-a-rebooted-mote-counts-again", "REBOOTS=1 WAVES=2", "reboots", "another wave"),
    _holds("reports", "a-reboot", ""),
    _holds("reports", "five-reports", "REPORTS=5 REBOOTS=0"),
    _holds("reports", "twins-and-a-reboot", "TWIN=1 REPORTS=2"),
    _holds("reports", "a-repeat", "REPEATS=1 REPORTS=2"),
    _holds("reports", "an-adoption", "ADOPTS=1 REBOOTS=0 REPORTS=4"),
    _holds("reports", "an-adoption-and-a-reboot", "ADOPTS=1"),
    _finds("reports", "mutant-frame-names-no-target", "ADOPTS=1", "goes to the owner", _DOUBLED),
    _finds("reports", "mutant-new-parent-is-told-only-news", "ADOPTS=1", "goes to the owner", _VOTE_LOST),
    _finds("reports", "mutant-report-names-no-life", "", "reboots", _DOUBLED),
    _finds("reports", "mutant-report-names-no-repeat", "REPEATS=1 REPORTS=2", "floods again", _DOUBLED),
    _finds("reports", "mutant-any-report-but-the-last-is-new", "", _DOUBLED),
    _finds("reports", "mutant-all-since-the-first-are-awaited", "", _DOUBLED),
    _finds("reports", "mutant-overtaken-report-stays-awaited", "", _DOUBLED),
    _finds("reports", "mutant-here-is-said-again", "", _DOUBLED),
    _finds("reports", "mutant-overtaken-reports-are-dropped", "", _VOTE_LOST),
    _finds("reports", "mutant-new-life-is-told-only-news", "", "another life", _VOTE_LOST),
    _finds("reports", "goal-an-overtaken-vote-counts", "", "report 2 .* is taken", "report 1 .* is taken"),
    _finds("reports", "goal-a-vote-outlives-its-relay", "", "reboots", "another life"),
    _finds("reports", "limit-two-lives-are-alike", "", "reboots", _DOUBLED),
    _finds("reports", "limit-a-twins-here-dies-with-a-relay", "TWIN=1 REPORTS=2", "reboots"),
    _holds("source", "sound", ""),
    _holds("source", "faults", "FAULTS=1"),
    _finds("source", "mutant-every-seal-counts-down", "", "seals", "seals", _HIDDEN),
    _finds("source", "mutant-second-seal-counts", "", "seals", "seals", "the count is wrong"),
    _finds("source", "mutant-count-alone-empties", "FAULTS=1", "goes back", _HIDDEN),
    _finds("source", "mutant-unread-is-empty", "FAULTS=1", "reads fail", _HIDDEN),
    _finds("source", "mutant-failed-flag-passes-for-a-seal", "", "fails", "is not told"),
    _finds("source", "goal-a-segment-empties", "", "seals"),
    _holds("order", "two-waves", ""),
    _holds("order", "three-waves", "WAVES=3 JOINS=1"),
    _holds("order", "a-visit", "VISITS=1 JOINS=1"),
    _holds("order", "few-echoes-and-failed-writes", _FEW_ECHOES),
    _finds("order", "mutant-last-echo-is-noted-again", _FEW_ECHOES, f"{_DISORDER}|before the visit"),
    _finds("order", "mutant-new-parent-restarts-the-numbers", "", _DISORDER),
    _finds("order", "mutant-visits-are-ignored", "VISITS=1 JOINS=1", "before the visit"),
    _finds("order", "mutant-offer-has-no-nonce", "", _DISORDER),
    _finds("order", "mutant-echo-has-no-nonce", "", _DISORDER),
    _finds("order", "mutant-echo-has-no-number", "", _DISORDER),
    _finds("order", "mutant-owner-takes-late-reports", "", _DISORDER),
    _finds("order", "mutant-overlap-is-ignored", "", _DISORDER),
    _finds("order", "mutant-first-vote-is-free", "", "reboots", _DISORDER),
    _finds("order", "goal-overlapping-votes", "", "votes in", "votes in"),
    _finds("order", "goal-a-late-mote-votes", "", "votes in", "votes in"),
    _holds("verdicts", "all-faulty-three-pages", "FAULTY=3"),
    _holds("verdicts", "two-faulty", _CARRIED),
    _holds("verdicts", "all-faulty", "FAULTY=3 CARRIES=1 EARLY=0"),
    _holds("verdicts", "four-pages", "FAULTY=1 CARRIES=1 LONG=1"),
    _finds("verdicts", "mutant-last-runs-settle", _CARRIED, "the frontier moves", _FALSE_COMPLETE),
    _finds("verdicts", "mutant-late-votes-seal", _CARRIED, _DISORDER, _FALSE_COMPLETE),
    _finds("verdicts", "mutant-copy-is-a-vote", _CARRIED, "copies A", _FALSE_COMPLETE),
    _finds("verdicts", "mutant-boot-is-no-break", _CARRIED, "boots", _FALSE_COMPLETE),
    _finds("verdicts", "mutant-hole-is-no-break", _CARRIED, "loses", _FALSE_COMPLETE),
    _finds("verdicts", "mutant-run-needs-no-start", _CARRIED, _FALSE_COMPLETE),
    _finds("verdicts", "mutant-any-run-reaches", _CARRIED, _FALSE_COMPLETE),
    _finds("verdicts", "mutant-any-visit-ends-a-stretch", _CARRIED, _FALSE_COMPLETE),
    _finds("verdicts", "mutant-one-run-fewer", _CARRIED, _FALSE_COMPLETE),
    _holds("verdicts", "half", _HALF),
    _holds("verdicts", "half-all-faulty", "HALF=1 FAULTY=3 CARRIES=1 EARLY=0"),
    _finds("verdicts", "mutant-any-mote-is-cleared", _HALF, _FALSE_COMPLETE),
    _finds("verdicts", "mutant-one-vote-seals", _HALF, _FALSE_COMPLETE),
    _finds(
        "verdicts", "half-less-one", "HALF=1 FAULTY=3 CARRIES=1 EARLY=0 MUTANT_ONE_RUN_FEWER", _FALSE_COMPLETE
    ),
    _holds("verdicts", "untold", _UNTOLD),
    _finds("verdicts", "mutant-mark-outlasts-a-boot", _UNTOLD, "is told no time", _FALSE_COMPLETE),
    _finds("verdicts", "goal-restarts-in-turn", "FAULTY=3", "boots", "boots", "boots"),
    _finds("verdicts", "goal-frontier-moves", _CARRIED),
    _holds("late", "a-roll-call-and-a-later-page", _LATER),
    _holds("late", "top-ups", _TOPPED_UP),
    _holds("late", "top-ups-two-faulty", "TOPS_UP=1 FAULTY=2"),
    _holds("late", "top-ups-and-a-later-page", f"{_TOPPED_UP} LONG=1"),
    _holds("late", "a-roll-call", _WRITTEN_OFF),
    _holds("late", "a-roll-call-and-top-ups", f"{_WRITTEN_OFF} TOPS_UP=1"),
    _holds("late", "own-round-and-a-roll-call", _OWN_ROUND),
    _holds("late", "standings", _STANDINGS),
    _holds("late", "standings-two-faulty", "STANDINGS=1 TOPS_UP=1 FAULTY=2"),
    _holds("late", "standings-and-a-roll-call", f"{_WRITTEN_OFF} STANDINGS=1"),
    _finds("late", "mutant-late-vote-leaves-no-record", _WRITTEN_OFF, "frontier moves", _FALSE_COMPLETE),
    _finds("late", "mutant-hole-leaves-the-vote", _WRITTEN_OFF, "frontier moves", _FALSE_COMPLETE),
    _finds("late", "hole-leaves-a-standing", f"{_STANDINGS} MUTANT_HOLE_LEAVES_THE_VOTE", _FALSE_CURRENT),
    _finds("late", "mutant-index-is-not-read-back", _TOPPED_UP, "frontier moves", _FALSE_COMPLETE),
    _finds("late", "mutant-late-vote-out-of-order", f"{_TOPPED_UP} LONG=1", "out of order", _FALSE_COMPLETE),
    _finds("late", "mutant-old-votes-count", _STANDINGS, _FALSE_CURRENT),
    _finds("late", "mutant-list-is-counted-under-a-later-roster", _LATER, "writes off", _FALSE_COMPLETE),
    _finds("late", "mutant-page-is-counted-under-a-later-roster", _OWN_ROUND, "writes off", _FALSE_COMPLETE),
    _finds("late", "goal-seals-behind-the-frontier", _WRITTEN_OFF, "frontier moves", "votes late"),
    _finds("late", "goal-current-after-a-restart", _STANDINGS, "boots", "votes late"),
    _holds("lacking", "a-reboot", ""),
    _finds("lacking", "mutant-counts-are-sent-as-news", "", "goes again", _UNCOUNTED),
    _finds(
        "lacking", "mutant-last-report-replaces", "", "report 1 is taken", "report 0 is taken", _UNCOUNTED
    ),
    _finds("lacking", "mutant-children-merge-by-maximum", "", _UNCOUNTED),
    _finds("lacking", "mutant-replaced-child-is-forgotten", "", "reboots", _UNCOUNTED),
    _finds("lacking", "mutant-new-wave-forgets-the-counts", "", "floods again", _UNCOUNTED),
    _finds("lacking", "goal-count-is-exact", "", "is taken"),
    _holds("held", "a-quorum-of-two", "QUORUM=2"),
    _holds("held", "a-quorum-of-three", ""),
    _holds("held", "a-quorum-of-four", "QUORUM=4"),
    _finds("held", "mutant-source-counts-itself", "", "held by too few"),
    _finds("held", "mutant-held-needs-no-quorum-bound", "QUORUM=2", "keepers .* cannot decode"),
    _finds("held", "mutant-held-needs-no-three-fifths", "", "keepers .* cannot decode"),
    _finds("held", "mutant-stored-is-enough", "", "erased with no proof"),
    _finds("held", "mutant-held-shares-go-first", "", "drops an unsealed share", _BLIND),
    _finds("held", "mutant-receipt-goes-with-the-reading", "", "fate is unknown"),
    _finds("held", "mutant-one-bound-for-the-list", "", "a late round", _BLIND),
    _finds("held", "mutant-any-page-makes-a-voter", "", "a late round", _BLIND),
    _finds("held", "mutant-outcome-is-a-span-of-time", "", "bits 5", _BLIND),
    _finds("held", "goal-seals-after-its-erasure", "QUORUM=2", "erases", "a late round"),
    _holds("sheets", "reboots-and-twins", ""),
    _finds("sheets", "mutant-grant-names-an-id", "", "closes", "spreads", "a sheet (has two|is younger)"),
    _finds("sheets", "mutant-draft-takes-late-readings", "", "closes", "younger than its page"),
    _finds("sheets", "mutant-nonce-outlasts-a-boot", "", "boots", "boots", "a sheet (has two|is younger)"),
    _finds("sheets", "mutant-any-sheet-makes-a-vote", "", "votes", "lacks a sheet"),
    _finds("sheets", "goal-a-vote-for-two-sheets", "", "sheet 1", "votes"),
    _holds("keys", "two-changes", ""),
    _finds("keys", "mutant-gossip-while-changing", ""),
    _finds("keys", "mutant-key-with-any-roster", ""),
    _finds("keys", "mutant-drops-any-roster", ""),
    _finds("keys", "mutant-grants-to-the-retired", ""),
    _finds("keys", "mutant-stays-in-its-round", ""),
    _finds("keys", "mutant-helper-keeps-a-message", "", "to pass on", "uses key"),
    _finds("keys", "goal-false-roster-is-mended", "GOAL"),
    _holds("window", "two-changes", ""),
    _finds("window", "mutant-one-mote-is-enough", "", "promises", _ERASED),
    _finds("window", "mutant-reaches-back", "", "erases", "promises", _ERASED),
    _finds("window", "mutant-promised-for-good", "", "promises", _ERASED),
    _finds("window", "mutant-takes-a-shorter-window", "", "offered 3", "offered 2", "reboots", _ERASED),
    _finds("window", "mutant-tells-what-is-in-ram", "", "has 0 on flash", "reboots", _ERASED),
    _finds("window", "mutant-a-lapse-is-forgotten", "", "promises", "erases", "offered", _ERASED),
    _finds("window", "goal-the-longest-is-promised", "GOAL"),
)
