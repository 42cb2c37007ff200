"""Seven motes that always listen, and a tape of their own frames: who spends what?"""

import sys
from collections import Counter
from itertools import cycle

from frostline.formats import hops
from frostline.formats.limits import HOUR_S
from tests.mote.pages.test_page_links import Seven


def kind_of(frame):
    if hops.is_hop(frame):
        return hops.KINDS[frame[0] - hops.FIRST_KIND].__name__
    return "Hello"  # these motes send no other


def play(case):
    """`case` is a kind of frame, `hops`, `all`, `none`, or `live` for the 20 newest hop frames."""
    mesh, tape, sent = Seven(), {}, Counter()

    def record(sender, receiver, frame):
        tape[sender, frame] = None
        sent[kind_of(frame)] += receiver == (sender + 1) % 7
        return True

    def replay_for(seconds):
        for step in range(5 * seconds):
            mesh.wait(0.2)
            if case == "live":
                newest = [one for one, _ in zip(reversed(tape), range(20)) if hops.is_hop(one[1])]
                chosen = newest[step % len(newest) :][:1] if newest else []
            else:
                chosen = [next(replays)] if old else []
            for sender, frame in chosen:
                for host in mesh.hosts[:sender] + mesh.hosts[sender + 1 :]:
                    host.call("receive_frame", sender, frame)

    mesh.passes = record
    for host in mesh.hosts:
        host.offer()
    mesh.wait(2 * HOUR_S)
    old = [one for one in tape if case in ("all", kind_of(one[1])) or (case == "hops" and hops.is_hop(one[1]))]
    replays = cycle(old)
    sent.clear()
    replay_for(HOUR_S)
    first_hour = dict(sent.most_common(4))
    readings = {host.offer() for host in mesh.hosts}
    replay_for(90 * 60)
    spent = max(host.mote.radio.budget.spent() for host in mesh.hosts)
    print(case, len(old), "sealed", len(readings & mesh.sealed()), "busiest", spent, first_hour, flush=True)


for case in sys.argv[1:]:
    play(case)
