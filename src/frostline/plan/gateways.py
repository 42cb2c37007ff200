"""Where a plan's gateways should stand, and what they cost in its simulated run with no faults (the *calm
run*).
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from frostline.assessment.wording import counted
from frostline.audit.gateways import Gateways
from frostline.audit.history import History
from frostline.audit.promises.p8_gateways import bytes_that_suffice
from frostline.errors import UserError
from frostline.geo.geography import Point
from frostline.plan.calm_run import CalmRun
from frostline.plan.proposal import Proposal
from frostline.plan.site import Site
from frostline.record.events import GatewayRow

_FAR_SHARE = 0.7  # of the greatest distance that any mote has from the gateways so far
_MEGABYTES_A_MONTH = 30 * 24 / 1e6  # for each byte an hour


def best_places(site: Site, count: int) -> list[int]:
    """Choose `count` motes as gateways, far from each other and with many good links.

    The links matter because a gateway's neighbours share its work.
    """
    worth = np.asarray(site.graph.good.sum(axis=1)).ravel() * site.graph.largest_part()
    if count > np.count_nonzero(worth):
        raise UserError(f"--gateways is {count:,}, which is more than the joined motes; give fewer")
    chosen, away_m = [], np.full(len(worth), np.inf)
    for _ in range(count):
        is_far = away_m >= _FAR_SHARE * away_m[worth > 0].max()
        chosen.append(best := int(np.argmax(worth * is_far)))
        away_m = np.minimum(away_m, np.hypot(*(site.points - site.points[best]).T))
        worth[best] = 0
    return chosen


def with_gateways(proposal: Proposal, count: int) -> Proposal:
    if not count:
        return proposal
    if proposal.scenario.gateways:
        raise UserError("the scenario has gateways of its own; leave --gateways out")
    scenario = replace(proposal.scenario, basin=proposal.site.basin)
    scenario = scenario.with_gateways(map(GatewayRow, best_places(proposal.site, count)), "")
    return replace(proposal, scenario=scenario, site=replace(proposal.site, basin=scenario.basin))


class GatewayCost(NamedTuple):
    """What one gateway costs in a calm run: its busiest neighbour's energy, and its uplink's bytes."""

    mote: int
    place_m: Point
    neighbours: int  # over good links
    busiest_neighbour_mj: float  # an hour, for all that it does
    uplink_bytes_per_hour: int  # as sent
    limit_that_suffices: int


class GatewayPlan:
    """The costs and delays of a plan's gateways, read from its calm run.

    `percent_in_an_hour` is None if no reading came early enough to be judged.
    """

    def __init__(self, calm: CalmRun) -> None:
        record, site, files = calm.record, calm.site, Gateways(History(calm.record))
        self._site = site
        home_at = {row.reading: row.at for row in files.home}
        due = [row for row in record.ledger if row.outcome == "accepted" and row.at + 1 <= record.hours]
        in_time = sum(home_at.get(row.reading, np.inf) <= row.at + 1 for row in due)
        self.percent_in_an_hour = 1_000 * in_time // len(due) / 10 if due else None
        self.costs = []
        for mote in files.limits:
            near = [one for one in site.graph.good[[mote]].indices.tolist() if one not in files.limits]
            busiest_mj = float(np.nan_to_num(calm.energy.mean_mj[near]).max(initial=0))
            sent = sum(one.size for one in files.attempts if one.gateway == mote) / record.hours
            needed = bytes_that_suffice(record.survey, record.survey.readings_per_hour)
            place_m = site.basin.positions_m[mote]
            self.costs.append(GatewayCost(mote, place_m, len(near), busiest_mj, round(sent), needed))

    def describe(self) -> list[str]:
        lines = [
            f"Gateway at mote {one.mote}, {self._site.basin.geography.place_text(*one.place_m)}: the busiest"
            f" of its {counted(one.neighbours, 'neighbour')} spends {one.busiest_neighbour_mj:,.0f} mJ"
            f" an hour. It uploads {one.uplink_bytes_per_hour * _MEGABYTES_A_MONTH:,.1f} MB a month, and"
            f" a limit of {one.limit_that_suffices:,} bytes an hour suffices."
            for one in self.costs
        ]
        if self.percent_in_an_hour is not None:
            lines.append(f"{self.percent_in_an_hour:g}% of the readings were at the office within an hour.")
        return lines

    def figures(self) -> dict[str, object]:
        return {"percent_in_an_hour": self.percent_in_an_hour, "each": [one._asdict() for one in self.costs]}
