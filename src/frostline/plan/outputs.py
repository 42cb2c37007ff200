"""A plan's outputs: the page with its map, a scenario to go on with, and JSON."""

from pathlib import Path

import numpy as np

from frostline.errors import writing
from frostline.formats.dates import Calendar
from frostline.plan.calm_run import CalmRun
from frostline.plan.field_files import why_some_are_missing, write_field_files
from frostline.plan.flights import Flights
from frostline.plan.remedies import Remedies
from frostline.plan.survey_plan import CALM_RUN, SurveyPlan
from frostline.report.basin_map import BasinMap, Layer, Pin, Style
from frostline.report.charts import BLUE, GREY, PURPLE
from frostline.report.energy import energy_ramp
from frostline.report.page import write_page
from frostline.report.relief import Relief
from frostline.sim.scenario.schema import radio_keys, write_scenario

_CUT_OFF = Style("cut off", PURPLE, "ring")
_ROLES = Style("joined", GREY, "speck"), _CUT_OFF
_FATES = Style("joined", BLUE), _CUT_OFF, Style("lost", GREY, "cross")
_HOURS_PAST_THE_WINDOW = 2


def write_outputs(plan: SurveyPlan, flights: Flights, remedies: Remedies) -> list[Path]:
    """Write the plan's page, scenario and other files. Return the paths of those that are for the field."""
    scenario = plan.proposal.scenario
    hours = scenario.window_hours + _HOURS_PAST_THE_WINDOW
    table = {
        "name": scenario.name,
        "seed": scenario.seed,
        "hours": hours,
        "readings_per_hour": scenario.readings_per_hour,
        **({"quorum": scenario.quorum} if scenario.chosen_quorum else {}),
        "window_hours": scenario.window_hours,
        "holders": scenario.holders,
        "flash_bytes": scenario.flash_bytes,
        "record_bytes": scenario.record_bytes,
        "may_grow": scenario.may_grow,
        **({"depths_m": scenario.depths_m} if scenario.depths_m else {}),
        **({"start": start} if (start := Calendar.from_unix(scenario.start_unix_s).start) else {}),
        "basin": {"layout": f"{CALM_RUN}/motes.csv"},
        "radio": {"links": f"{CALM_RUN}/links.csv", **radio_keys(scenario.link_layer, scenario.board)},
        "flight": [{"at": hours - 0.1}],
    }
    if scenario.gateways:
        rows = (one._asdict().items() for one in scenario.gateways)
        table["gateway"] = [{key: value for key, value in row if value is not None} for row in rows]
    with writing(plan.out):
        write_scenario(plan.out / "scenario.toml", table)
    files = write_field_files(plan, flights)
    missing = why_some_are_missing(plan)
    write_page(
        plan.out / "plan.html",
        "plan.html",
        plan=plan,
        remedies=remedies,
        flights=flights,
        basin_map=_map(plan, flights),
        files=files,
        missing=missing,
    )
    return files


def summary(plan: SurveyPlan, flights: Flights, remedies: Remedies, files: list[Path]) -> dict[str, object]:
    geography = plan.proposal.site.basin.geography
    landslide = plan.landslide
    scenario, terrain = plan.proposal.scenario, plan.proposal.terrain
    necks = [
        {
            "place_m": neck.place_m,
            "place": geography.locate(*neck.place_m),
            "width": neck.width,
            "beyond": neck.beyond,
            "load": plan.load(neck.motes)._asdict(),
        }
        for neck in plan.necks
    ]
    return {
        "map": str(plan.out / "plan.html"),
        "files": list(map(str, files)),
        "holds": plan.holds,
        "verdict": plan.verdict,
        "remedies": [one.arguments for one in remedies.passed],
        "weaker_trial": remedies.weaker and remedies.weaker.arguments,
        "tried_in_vain": [one.arguments for one in remedies.failed],
        "deployed_battery_hours": plan.calm.energy.deployed_hours,
        "motes_needed": plan.proposal.motes_needed,
        "hours": plan.hours,
        "holding_time": plan.holding_time._asdict(),
        "link_layer": scenario.link_layer,
        "quorum": scenario.quorum,
        "holders": scenario.holders,
        "readings_per_hour": scenario.readings_per_hour,
        "record_bytes": scenario.record_bytes,
        "flash_bytes": scenario.flash_bytes,
        "terrain": terrain and str(terrain.path),
        "standing_cost": plan.calm.energy.standing._asdict(),
        "range_m": plan.proposal.range_m,
        "as_given": _run_summary(plan.calm),
        "landslide": {
            **landslide.budget()._asdict(),
            "buried_percent": plan.proposal.buried_percent,
            "tried": len(landslide.slides),
            "failing": len(landslide.failing),
            "failing_percent": landslide.failing_percent,
            "stopping": len(landslide.stopping),
            "place_m": landslide.worst.place_m,
            "place": geography.locate(*landslide.worst.place_m),
            "cut_off": landslide.worst.cut_off,
            "sealed_percent": landslide.percent,
        },
        "event": plan.event_loss and plan.event_loss.figures(),
        "gateways": plan.gateways and plan.gateways.figures(),
        "caution": flights.caution,
        "flights": [flight.figures() for flight in flights.all],
        "necks": necks,
    }


def _run_summary(run: CalmRun) -> dict[str, object]:
    lives, duty = run.energy.lives(), run.energy.duty()
    return {
        "motes": len(run.joined),
        "covered": run.site.covered,
        "holds": run.holds,
        "budgets": [budget._asdict() for budget in run.budgets],
        "figures": run.figures.for_json(),
        "duty": duty and duty._asdict(),
        "batteries": lives and lives._asdict(),
    }


def _map(plan: SurveyPlan, flights: Flights) -> BasinMap:
    site, terrain, energy = plan.proposal.site, plan.proposal.terrain, plan.calm.energy
    worst = plan.landslide.worst
    energies_mj = np.nan_to_num(energy.mean_mj)
    note = f"Radio energy an hour, without {energy.standing.name}."
    layout = Layer(
        "Layout", "The motes, and any that no good link joins to the rest.", _ROLES, ~plan.calm.joined
    )
    layers = [
        Layer("Energy", note, energy_ramp([energies_mj]), energies_mj),
        energy.life_layer(1),
        layout,
        Layer("Landslide", "The worst loss of 40% that was tried.", _FATES, 1 * ~worst.joined + worst.lost),
    ]
    for flight in flights.all:
        note = f"{flight.purpose.capitalize()}: {flight.describe()}."
        routes_m = [sortie.round_trip_m for sortie in flight.sorties]
        layers.append(layout._replace(name=flight.title, note=note, routes_m=routes_m))
    pins = [Pin(f"neck {number}", neck.place_m) for number, neck in enumerate(plan.necks, 1)]
    pins += [
        Pin(f"gateway {one.mote}", one.place_m) for one in (plan.gateways.costs if plan.gateways else [])
    ]
    relief = Relief.of(terrain) if terrain else None
    return BasinMap(site.points, site.ground, layers, pins, geography=site.basin.geography, relief=relief)
