from frostline.coding.primitives import Random
from frostline.formats.marks import HERE, HOLDS, SURE, count
from frostline.mote.pages.marks import Marks
from frostline.mote.pages.order import VoteOrder

rng = Random(1)
relay, owner = Marks(3000), Marks(3000)
for size in 1, 20, 300, 3000:
    first = rng.randrange(3001 - size)
    for place in range(first, first + size):
        if rng.random() < 0.9:
            relay.add(place, (HERE, HOLDS, HOLDS | SURE)[min(rng.randrange(20), 2)])
    relay.say_again()
    while relay.has_news():
        frame = relay.take_frame(108)
        owner.merge(frame)
        print(frame.hex())
    print([count(places) for places in owner.having[HOLDS]], owner.ids(), owner.listed(HERE))

order = VoteOrder()
print([order.take_turn(page, [b"a"], (0, 0), 0) for page in (b"a", b"c", b"b")])
