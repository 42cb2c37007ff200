"""Runs `frostline`, and logs a line whenever one of the mote's rarer mechanisms is at work.

A history that keeps every promise says nothing of a mechanism that it never reached, and most of them cannot
be seen from outside. So with `--witness` a history starts its daemons through this module, and its report
counts those lines. No rule reads them, and the mote does just what it would do without them.
"""

import sys
from functools import wraps

from checks.history.record import WITNESSED
from frostline.cli.main import main
from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.mote.link_layers.csl.channels import LinkChannels
from frostline.mote.pages.backlog import Backlog
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.late import LateSeals
from frostline.mote.pages.pace import Pace
from frostline.mote.pages.resends import Resends
from frostline.mote.pages.scouts import Scouts
from frostline.mote.store.spreading import Spreading, has_grown


def witness(owner, method, what, happened):
    """`happened` is given the method's result, and then its arguments."""
    original = getattr(owner, method)

    @wraps(original)
    def watched(*arguments):
        result = original(*arguments)
        if happened(result, *arguments):
            print(WITNESSED + what, file=sys.stderr, flush=True)
        return result

    setattr(owner, method, watched)


def _is_lean(closed, closing, _):
    """Its shares are thinner than those of the usual plan for the same motes."""
    if not (closed[1] and closing.can_seal):
        return False
    plan = closing._sealing[0]
    usual = closing._plan_for(plan.motes, closing._tally.absent(), closing._most_bytes)
    return usual and plan.batch_bytes < usual.batch_bytes


def _is_full(closed, closing, _):
    return 10 * len(closed[1]) * closing._mote.shape.readings >= 9 * closing._mote.page_readings


def _is_for_newcomers(_, spreading, span, census, *__):
    """The motes are no more than they were, so only the census can show that they are others."""
    return span.short and not has_grown(span.holders, census.present, spreading._quorum)


def watch():
    witness(Closing, "close", "a page with lean shares", _is_lean)
    witness(Closing, "close", "a page that is nine tenths full", _is_full)
    witness(Backlog, "count", "a source counts what it holds back", lambda _, __, ___, ages_s, *____: ages_s)
    witness(Pace, "is_quiet", "a quiet round", lambda is_quiet, *_: is_quiet)
    witness(Scouts, "_note_found", "a scout finds a way", lambda *_: True)
    witness(LinkChannels, "judge", "a link picks its channel", lambda _, link, __: link.best != DRONE_CHANNEL)
    witness(Spreading, "_recount", "a census finds that holders were replaced", _is_for_newcomers)
    witness(LateSeals, "settle", "the decision on a late seal", lambda _, __, outcome: outcome.has_late)
    witness(Resends, "to_offer", "readings go again for a gateway", lambda readings, *_: readings)


if __name__ == "__main__":
    watch()
    sys.exit(main())
