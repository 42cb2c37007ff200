"""Playing a scenario: its folder, and its offers, faults and flights as commands to a `Runner`.

An *offer* is a sensor's attempt to give its mote a reading.
"""

from collections.abc import Callable, Container
from pathlib import Path

from frostline.csv_files import write_rows
from frostline.drone.dump import Drone
from frostline.drone.resizing import resized, sizing_of
from frostline.errors import UserError, writing
from frostline.formats.survey import DIRECT, HOUR_S, Survey
from frostline.formats.survey_file import write_survey
from frostline.inputs.layouts import MOTES_FILE, Layout, write_layout
from frostline.record.events import Flown, Started
from frostline.record.ledger import Offer, UrgentOffer
from frostline.record.run_folder import RunFolder
from frostline.sim import faults
from frostline.sim.backend import Backend
from frostline.sim.event_queue import Priority
from frostline.sim.runner import Runner
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario

_PROGRESS_S = 60.0


class Script:
    """Puts a scenario's offers, faults and flights in the runner's queue.

    It pauses the clock at hour 0, and for each flight.
    """

    def __init__(self, scenario: ResolvedScenario, runner: Runner) -> None:
        self._scenario = scenario
        self._runner = runner

    def schedule(self, fly: Callable[[FlightPlan], None]) -> None:
        """Queue all of the scenario's offers, flights and faults, from its start."""
        runner = self._runner
        runner.pause_at(0.0)
        self.schedule_offers(0, self.make_offer, runner.faults.dead)
        for flight in self._scenario.flights:
            runner.pause_at(flight.at_s)
            runner.queue.add(flight.at_s, Priority.FLIGHT, fly, flight)
        runner.faults.schedule(self._scenario)

    def make_offer(self, offer: Offer) -> None:
        self._runner.offer(offer.mote, offer.payload, is_urgent=isinstance(offer, UrgentOffer))

    def schedule_offers(self, hour: int, make: Callable[[Offer], None], dead: Container[int] = ()) -> None:
        """Queue the offers from this hour on.

        Each hour's offers are drawn as it opens, among the motes that are not `dead` by then.
        """
        queue = self._runner.queue

        def open_hour() -> None:
            for offer in self._scenario.offers_in(hour, dead):
                queue.add(offer.at_s, Priority.OFFER, make, offer)
            self.schedule_offers(hour + 1, make, dead)

        queue.add(float(hour * HOUR_S), Priority.HOUR, open_hour)

    def report_progress(self, show_hour: Callable[[float], None]) -> None:
        """Call `show_hour` now, and then every survey minute."""
        now_s = self._runner.backend.now_s()
        show_hour(now_s / HOUR_S)
        self._runner.queue.add(now_s + _PROGRESS_S, Priority.MOTE, self.report_progress, show_hour)


def new_run_folder(
    path: Path,
    scenario: ResolvedScenario,
    survey: Survey,
    runner: str,
    durable: bool = False,
    make_way: Callable[[], None] = lambda: None,
) -> RunFolder:
    """Create a run's folder, and write what is known before the start. `runner` is named in run.json."""
    if scenario.board and scenario.board.bytecode_us and runner != "sim":
        raise UserError("only `frostline sim` can count bytecodes; use that, or leave bytecode_us out")
    site = survey.link_layer, scenario.board, scenario.gateways
    started = Started(0.0, scenario.name, scenario.seed, survey.protocol, runner, faults.COLUMNS, *site)
    make_way()
    folder = RunFolder.create(path, started, durable)
    with writing(path / "survey.toml"):
        write_survey(path / "survey.toml", survey)
    basin = scenario.basin
    write_layout(path / MOTES_FILE, Layout(basin.positions_m, basin.batteries_j, basin.geography))
    links = ((sender, *link) for sender, links in enumerate(basin.links) for link in links)
    write_rows(path / "links.csv", "src,dst,delivery", links)
    return folder


def fly_planned(
    flight: FlightPlan, survey: Survey, drone: Drone, backend: Backend, folder: RunFolder
) -> None:
    """Make a scenario's flight while the clock stands still, and record it."""
    drone.rosters.retire(survey, flight.retire, backend.now_s())
    if flight.new_key:
        drone.rosters.keys.change_key()
    if flight.change:
        sizings = drone.rosters.sizings
        sizings.note_made(sizing_of(resized(sizings.applied_to(survey), flight.change)))
    flown = Flown(flight.at_s, flight.number, flight.roll_call, flight.retire, flight.briefs, flight.new_key)
    folder.add_flight(flown, drone.rosters, drone.fly(flight.motes, backend, flight.roll_call, flight.briefs))
    if survey.link_layer != DIRECT and not flight.roll_call:  # only a mote that sleeps can miss the drone
        folder.add_coverage(flown, flight.motes)
