# O16: readings that no gateway brings, and a published time that stays wrong

**Found by** a reading of the manual's limits against the contract. It is open, and no fix has been tried.

**How it shows.** A gateway with no neighbour sends none of its own readings. The rounds that a gateway missed without power are not sent again. A time that was published, and that a flight later proves wrong, stays unmarked at the destination. A flight still brings all those readings, and exports have the right times.

**Cause.** A gateway uploads only what a round has gathered, and a source sends a missed round again only once. The first two need a change of the round. For the third, the office would have to keep the time that it published for each reading, and send a revision after a flight.

**Tests.** `tests/known/test_what_no_gateway_brings.py` has one for each, which is expected to fail.
