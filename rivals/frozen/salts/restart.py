"""Seven motes restart together, and then hear one recorded wave of a higher turn every 25 minutes."""

from frostline.formats import hops, waves
from frostline.formats.limits import HOUR_S
from tests.mote.pages.test_page_links import Seven


def play(is_replayed):
    def record(sender, _receiver, frame):
        if frame[0] == hops.FIRST_KIND + hops.KINDS.index(waves.Wave):
            tape.setdefault(mesh.hosts[sender].mote.rounds._timetable.turn, (sender, frame))
        return True

    mesh, tape, timely = Seven(), {}, 0
    mesh.passes = record
    mesh.wait(24 * HOUR_S)
    mesh.passes = lambda *_: True
    mesh.hosts = [host.reboot(HOUR_S) for host in mesh.hosts]
    mesh.now_s += HOUR_S
    offered = []
    for step, (sender, frame) in enumerate(list(tape.values())[-24:]):
        for host in (mesh.hosts[:sender] + mesh.hosts[sender + 1 :]) * is_replayed:
            host.call("receive_frame", sender, frame)
        offered.append(mesh.hosts[step % 7].offer())
        mesh.wait(15 * 60)
        timely += step >= 3 and offered[step - 3] in mesh.sealed()  # after 90 minutes
        mesh.wait(10 * 60)
    print("replayed" if is_replayed else "not replayed", f"timely {timely}/{len(offered) - 3}")


play(False)
play(True)
