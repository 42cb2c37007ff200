# A16: frames with no MAC held the drone, or kept it from real motes

**Found by** an independent test of radios and security.

**How it showed.** Two bytes a second under a dead mote's address kept the drone there for minutes, deaf to SIGINT. One false answer to each call, under a new id each time, made it say `HEARD NOBODY` over four living motes. A replayed opening broke off the visit in progress.

**Cause.** The link renewed and lengthened its wait for any frame with the right address, and the MAC was checked only later. Each answer to a call cost a whole failed visit, after which the other answers were dropped. Signals were looked at only between visits.

**Mend.**
- The link is told each exchange (`device/drone_radio.py`). Only a new frame with its MAC renews a wait, and a frame lengthens the wait only as often as its request was sent.
- Before any visit the drone sends a *probe* to every mote that answered, and waits for all of them together. A probe is an `OpenRequest` with a mark, which opens nothing. So a false answer costs four frames, and only motes that have shown their key are visited. Motes that answer no call are probed in turn, so false calls that use up their answers do not hide them. In a large survey that turn is slow, and such a mote is heard once in 15 s.
- Two seconds after a signal the link sends nothing more and waits for nothing, also in a co-processor's session. `UdpRadio.receive` passes over a bounded number of frames.
- Only a verified mote is named as retired but speaking, or as unknown, or is left out of the next route.
- A mote ignores an opening of an earlier second while a visit goes on, which is for a second after each request.

**Tests.** The first six of `tests/device/test_in_the_air.py`; `tests/device/test_drone_radio.py`; and `test_an_old_opening_does_not_break_off_a_visit` and the two after it in `tests/mote/test_replays.py`.

**Cost.** Each mote sends one more frame of its budget for each time that it is met. The drone sends up to 32 probes more at each call, which takes 64 ms, or a second with a co-processor. A drone whose clock has been set back opens no visit within a second of the last request of the one before.
