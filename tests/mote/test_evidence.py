"""What shows a mote that something is old: its ages across restarts, and its room (M32 to M34, S20)."""

from contextlib import suppress
from random import Random

import pytest

from frostline.formats import page_log
from frostline.formats.frames import RoundName
from frostline.formats.limits import HOUR_S, WINDOW_S
from frostline.formats.survey import Survey
from frostline.mote.ports import Refused
from frostline.mote.store.readings import age_s
from frostline.mote.store.store import NoRoom
from tests.support.bench import SIX
from tests.support.mote.evidence import fill_with_pages, has_room_for_a_page
from tests.support.mote_host import MARGIN_S, MoteHost, fetch_from
from tests.support.seasons_on_a_desk import started
from tests.support.store.desk import Desk
from tests.support.stored import SUM, blocks_of, lose, pages_on, registers_of, store_page

SHORT = Survey("short", 4, 60, "guided", bytes(32), 6, 3, 2).config_of(0)


@pytest.mark.slow
@pytest.mark.parametrize("down_s", [1, 700, 5 * HOUR_S, -HOUR_S])
@pytest.mark.parametrize("loses_state", [False, True])
def test_no_restart_puts_a_reading_in_the_future(host, down_s, loses_state):
    for minutes in range(1, 60, 4):
        host.wait(60 * minutes)
        host.offer()
        if loses_state:
            lose(host.flash, blocks_of(registers_of(host)))
        state = (host := host.reboot(down_s)).mote.state
        assert age_s(list(state.store.readings.pending())[-1].record, state.now_s) <= 15 * 60


class Season:
    """A lone mote with little room. It is offered k readings an hour, and more pages than fit."""

    def __init__(self, rate, resumes, config=SHORT):
        self.rate, self.resumes = rate, resumes
        self.true_s = self.up_s = 0
        self.taken, self.pages, self.fetched = set(), {}, set()
        self.host = MoteHost(config=config)
        store = self.host.mote.state.store
        while len(store.chip.free) > 14:
            store.roster.open_block(0)

    def restart(self, down_s):
        self.true_s += down_s
        self.host = self.host.reboot(0 if self.resumes else down_s * self.rate)

    def run(self, minutes):
        for _ in range(minutes):
            self.true_s, self.up_s = self.true_s + 60, self.up_s + 60
            self.host.wait(60 * self.rate)
            with suppress(Refused):
                self.taken.add(self.host.offer())
            if self.up_s % HOUR_S == 0:
                with suppress(NoRoom):
                    store_page(self.host.mote, name := RoundName(self.up_s // 60, 0), 30)
                    self.pages[name] = self.true_s
                self.check()
            if self.up_s % (5 * HOUR_S) == 0:
                self.fetched.update(fetch_from(self.host.ask, SHORT, self.true_s))

    def check(self):
        owed = {name for name, at_s in self.pages.items() if at_s >= self.true_s - SHORT.window_s}
        assert owed <= pages_on(self.host.mote)
        assert self.taken - self.fetched <= set(self.host.pending())


@pytest.mark.long
@pytest.mark.parametrize("minutes", [1, 7, 18, 200])
@pytest.mark.parametrize(
    ("rate", "resumes"), [(1, False), (1, True), (1.5, False), (3, False), (20, False), (0.7, False)]
)
def test_with_any_restarts_and_clock_the_window_stays_and_logging_goes_on(minutes, rate, resumes):
    play_laps(Season(rate, resumes), minutes)


@pytest.mark.long
@pytest.mark.parametrize("minutes", [1, 7, 18, 200])
@pytest.mark.parametrize(("rate", "resumes"), [(1, False), (1, True), (0.7, False)])
def test_with_any_restarts_so_it_is_at_15_times_k_unless_the_clock_is_fast(minutes, rate, resumes):
    play_laps(Season(rate, resumes, Survey("low", 4, 4, "guided", bytes(32), 6, 3, 2).config_of(0)), minutes)


def play_laps(season, minutes):
    rate, rng = season.rate, Random(minutes)
    lap_s = 1.3 * (SHORT.window_s + MARGIN_S) / min(rate, 1)
    for lap in range(1, 4):
        before = len(season.taken)
        while season.up_s < lap * lap_s:
            season.run(minutes)
            season.restart(rng.choice([1, 30, 900]))
        assert len(season.taken) > before + 200
    assert season.taken - set(season.host.pending()) and season.pages.keys() - pages_on(season.host.mote)


@pytest.mark.slow
@pytest.mark.parametrize(
    "witnesses", ["clock", "drone", "count", "clock drone", "clock count", "outage", "outage drone"]
)
def test_it_takes_two_witnesses_to_erase_a_page(host, witnesses):
    fill_with_pages(host)
    host.tell_time(0)
    long_s = WINDOW_S + MARGIN_S + HOUR_S
    host.wait(long_s if "clock" in witnesses else HOUR_S)
    host = host.reboot(long_s if "outage" in witnesses else 1)
    if "count" in witnesses:
        host.mote.state.store.note_fresh(51 * host.config.readings_per_hour, host.mote.state.now_s)
    host.tell_time(long_s if "drone" in witnesses else 2 * HOUR_S)
    assert has_room_for_a_page(host) == (len(witnesses.split()) == 2)


def test_a_fast_clock_erases_no_page_of_the_window_from_a_flash_that_failed_rounds_have_filled(host):
    fill_with_pages(host)
    pages = pages_on(host.mote)
    host.wait(1.7 * 30 * HOUR_S)
    assert not any(has_room_for_a_page(host) for _ in range(20))
    assert pages <= pages_on(host.mote)


def store_hours(desk, hours, earns=True):
    """The pages of so many hours' readings, as far as a round may store them. Return the rest."""
    for left in range(hours, 0, -1):
        if not desk.store.can_take_backlog(desk.now_s):
            return left
        desk.store.add_to_pages(bytes(desk.room.hour_bytes - 6), desk.now_s)
        desk.store.note_fresh(desk.room.readings_per_hour * earns, desk.now_s)
    return 0


@pytest.mark.slow
@pytest.mark.parametrize("every", [1, 6, 12, 24])
def test_loggers_that_all_log_at_once_never_use_up_the_spare_room(every):
    desk = Desk(720)
    for hour in range(0, 2_200, every):
        desk.now_s = hour * HOUR_S
        assert not store_hours(desk, every)
        assert desk.store.spare_bytes() >= desk.room.spare_bytes - (every + 1) * desk.room.hour_bytes
    assert len(desk.pages()) > 722


@pytest.mark.parametrize(("earns", "witness"), [(True, ""), (False, "drone")])
def test_the_room_of_an_upload_or_a_backlog_comes_back_under_a_light_load(earns, witness):
    desk = Desk(48)
    assert store_hours(desk, 2_000, earns)
    assert desk.store.page_room_bytes(0) >= desk.room.window_bytes, "it took the window's room"
    for hour in range(0, 73, 24):
        desk.now_s = now_s = hour * HOUR_S
        if witness == "drone":
            desk.store.note_visit(now_s, now_s, now_s, now_s)
    assert desk.store.can_take_backlog(now_s) and desk.store.spare_bytes() == desk.room.spare_bytes


def test_a_refill_that_has_run_out_of_room_takes_none_of_the_spare(host):
    state = host.mote.state
    before, share = state.store.spare_bytes(), page_log.share_record(RoundName(1, 0).pack(), SUM, 0)
    with pytest.raises(NoRoom):
        while True:
            state.holdings.add_copy(page_log.copy_record(1, share), state.now_s)
    host.mote._refill._end(will_retry=False)
    assert state.store.spare_bytes() == before


@pytest.mark.long
def test_a_page_that_comes_again_to_a_full_flash_counts_its_readings_once(tmp_path, monkeypatch):
    """Its leader floods it again for want of votes."""
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28)
    desk.until(2)
    stores, offered = [host.mote.state.store for host in desk.awake().values()], 0
    for store in stores:
        monkeypatch.setattr(store, "_add_to_pages", no_room)
    before = [store.pages.note for store in stores]
    for _ in range(6):
        offered += len([host.offer() for host in desk.awake().values() for _ in range(4)])
        desk.wait(HOUR_S)
    earned = [store.pages.note - note for store, note in zip(stores, before, strict=True)]
    assert min(earned) > 0 and max(earned) <= stores[0].room.earned_bytes(offered)


def no_room(*_):
    raise NoRoom
