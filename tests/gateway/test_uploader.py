"""What a gateway uploads and when: through outages, reboots and lost answers, and under a limit of bytes."""

import random
from bisect import bisect_left
from itertools import accumulate
from math import inf

import pytest

from frostline.formats.reading import URGENT
from frostline.formats.uplink import HEARTBEAT_S, RoundNews, TakenBatch, parse_upload
from frostline.gateway.client import HANDSHAKE_BYTES, REQUEST_BYTES, NotStored
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import Uploader
from tests.support.small_mesh import SURVEY
from tests.support.uploads import batch, news, signed

HOUR_S, ROUND_S, STEP_S = 3_600, 1_620, 60
BATCH_BYTES = 1_900
PAGE_BATCHES = 14  # so that an hour has about as many bytes as at k = 800


class Site:
    """A gateway that takes a page in each round, and the far end of its line."""

    def __init__(self, limit=None, seed=0, page_batches=PAGE_BATCHES, keeps_alive=True):
        self.disk, self.limit, self.now_s = Disk(), limit, 0
        self.rng = random.Random(seed)
        self.page_batches, self.keeps_alive = page_batches, keeps_alive
        self.is_down = self.is_connected = False
        self.lost_answers = 0.0
        self.taken_s, self.home_s = {}, {}  # by batch
        self.attempts, self.uploads = [], []  # each with its time
        self.reboot()

    def reboot(self):
        self.uploader, self.is_connected = Uploader(5, self.disk, self, self.limit), False

    def overhead_bytes(self):
        return REQUEST_BYTES + HANDSHAKE_BYTES * (not self.is_connected)

    def send(self, raw):
        self.attempts.append((self.now_s, self.overhead_bytes() + len(raw)))
        self.is_connected = False
        if self.is_down:
            raise NotStored("down")
        self.uploads.append((self.now_s, upload := parse_upload(raw)))
        for one in upload.batches:
            self.home_s.setdefault(one.name, self.now_s)
        if self.rng.random() < self.lost_answers:
            raise NotStored("no answer")
        self.is_connected = self.keeps_alive

    def take_page(self):
        size, tick = BATCH_BYTES - 1, self.now_s // 20
        page = [
            TakenBatch(0, tick, 7, at, 0, b"\0" + self.rng.randbytes(size)) for at in range(self.page_batches)
        ]
        self.taken_s |= {one.name: self.now_s for one in page}
        self.disk.keep([*page, news(self.now_s, range(3_000))], self.now_s)

    def run(self, hours, each_step=lambda: None):
        for _ in range(round(hours * HOUR_S / STEP_S)):
            self.now_s += STEP_S
            if self.now_s % ROUND_S == 0 and self.page_batches:
                self.take_page()
            each_step()
            cost = self.uploader.step(self.now_s, STEP_S)
            while cost:
                cost = self.uploader.step(self.now_s, 0)

    def most_in_an_hour(self):
        times_s, sums = (
            [at_s for at_s, _ in self.attempts],
            [0, *accumulate(size for _, size in self.attempts)],
        )
        return max(
            sums[at + 1] - sums[bisect_left(times_s, at_s - HOUR_S)] for at, at_s in enumerate(times_s)
        )

    def longest_wait_s(self, since_s):
        taken_s = self.taken_s.items()
        return max(
            self.home_s.get(one, inf) - at_s for one, at_s in taken_s if since_s <= at_s < self.now_s - HOUR_S
        )


@pytest.mark.parametrize("seed", range(8))
def test_no_fault_loses_an_item_repeats_a_number_or_passes_the_limit(seed):
    rng = random.Random(seed)
    site = Site(rng.choice([12_000, 31_000, 90_000]), seed, rng.choice([1, 4]), keeps_alive=seed % 2 == 0)
    site.lost_answers = 0.2

    def upset():
        site.is_down ^= rng.random() < 0.02
        if rng.random() < 0.05:
            site.reboot()

    site.run(8, upset)
    site.is_down, site.lost_answers, site.page_batches = False, 0, 0
    site.run(40 if site.limit < 20_000 else 10)
    assert site.home_s.keys() == site.taken_s.keys() and site.disk.waiting() == (0, None)
    assert site.most_in_an_hour() <= site.limit
    numbers = [upload.heartbeat.number for _, upload in site.uploads]
    assert numbers == sorted(set(numbers))


def test_a_clock_that_jumps_gains_no_bytes():
    site = Site(31_000)
    site.run(2)
    site.reboot()
    spent = sum(size for at_s, size in site.attempts if at_s >= site.now_s - HOUR_S)
    more = sum(site.uploader.step(site.now_s + hours * HOUR_S, 0) for hours in range(1, 20))
    assert site.disk.waiting()[0] > 31_000 and 0 < spent + more <= 31_000


@pytest.mark.slow
def test_after_three_days_alarms_and_fresh_readings_go_first_and_the_rest_at_once():
    site = Site()
    site.is_down = True
    site.run(30)
    urgent = batch(SURVEY, [signed(SURVEY, 1, 0), signed(SURVEY, 2, 0, salt=URGENT | 5)])
    site.disk.keep([urgent], site.now_s)
    site.run(42, lambda: site.now_s % (7 * HOUR_S) or site.reboot())
    site.is_down, back_s = False, site.now_s
    site.run(0.1)
    items = [item for _, upload in site.uploads for item in upload.items]
    first = items.index(urgent._replace(age_s=next(one.age_s for one in items if one[1:] == urgent[1:])))
    assert first and all(isinstance(one, RoundNews) and one.age_s < HOUR_S for one in items[:first])
    ages_s = [one.age_s for one in items[first + 1 :]]
    assert ages_s == sorted(ages_s) and ages_s[0] < ROUND_S and ages_s[-1] > 71 * HOUR_S
    assert all(site.home_s[one] <= back_s + 360 for one in site.taken_s)


@pytest.mark.parametrize("keeps_alive", [True, False])
def test_an_uplink_that_is_too_slow_carries_little_but_readings_and_holds_up_no_alarm(keeps_alive):
    site = Site(31_000, keeps_alive=keeps_alive)
    site.run(12)
    sent = sum(size for _, size in site.attempts)
    assert sent > 12 * 31_000 // 2
    if keeps_alive:
        assert sent <= 1.3 * BATCH_BYTES * len(site.home_s)
    ages_s = [one.age_s for _, upload in site.uploads for one in upload.news]
    assert len(ages_s) == site.now_s // ROUND_S and max(ages_s) <= STEP_S


def test_a_backlog_does_not_keep_fresh_readings_waiting():
    site = Site(120_000)
    site.is_down = True
    site.run(12)
    site.is_down, back_s = False, site.now_s
    spare = 120_000 - 3 * PAGE_BATCHES * BATCH_BYTES  # beside the three pages that an hour may have
    site.run(site.disk.waiting()[0] / (0.75 * spare))  # a quarter of that is for alarms and requests
    assert site.longest_wait_s(back_s + HOUR_S // 2) <= 20 * 60
    assert site.longest_wait_s(back_s + 2 * HOUR_S) == 0
    assert site.longest_wait_s(0) < inf


def test_a_gateway_with_nothing_to_send_still_calls():
    site = Site(page_batches=0)
    site.run(2)
    assert [at_s for at_s, _ in site.uploads] == [STEP_S + calls * HEARTBEAT_S for calls in range(4)]


def test_a_number_that_the_office_has_seen_is_left_behind():
    site, refusal = Site(page_batches=0), NotStored("a replay")
    refusal.last_number = 10**9

    def refuse_once(_raw):
        del site.send
        raise refusal

    site.send = refuse_once
    site.run(0.1)
    assert site.uploads[0][1].heartbeat.number == 10**9 + 1
