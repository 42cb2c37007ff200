"""Motes on a bare link whose frames come late and in order, as on a busy bench."""

import heapq
from math import inf
from random import Random

from frostline.formats.limits import HOUR_S
from tests.support.mote_host import MoteHost


def waits_on_slow_air(survey, sources, hourly, delay_of, first_seed=0):
    """Of readings from hour 1 to 5.5. `delay_of(sender, receiver)` is None for a frame that is lost."""
    ids = range(survey.motes)
    hosts = [MoteHost(config=survey.config_of(mote), rng=Random(first_seed + mote)) for mote in ids]
    events = [(HOUR_S + at * HOUR_S / hourly, at, hosts[mote], ()) for at, mote in enumerate(sources)]
    count, offered, sealed, free_s, now_s = len(events), {}, {}, dict.fromkeys(ids, 0), 0
    while now_s < 7 * HOUR_S:
        host = min(hosts, key=lambda one: one.mote.wake_at_s)
        if events and events[0][0] <= host.mote.wake_at_s:
            now_s, _, host, frame = heapq.heappop(events)
            host.clock_s = now_s
            if frame:
                host.call("receive_frame", *frame)
            else:
                offered[host.offer()] = now_s
        else:
            now_s = host.clock_s = max(host.mote.wake_at_s, host.clock_s)
            host.call("handle_timer")
        for frame in host.sent:
            for mote, other in enumerate(hosts):
                if other is not host and (delay_s := delay_of(host.config.mote, mote)) is not None:
                    free_s[mote], count = max(free_s[mote], now_s + delay_s), count + 1
                    heapq.heappush(events, (free_s[mote], count, other, (host.config.mote, frame)))
        sealed |= {reading: now_s for reading, state in host.notices if state == "sealed"}
        host.sent.clear()
        host.notices.clear()
    return [sealed.get(one, inf) - at_s for one, at_s in offered.items() if at_s < 5.5 * HOUR_S]
