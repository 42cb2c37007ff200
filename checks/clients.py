"""Sensors that use a live mesh from several threads and keep a record of their own."""

import dataclasses
import json
import math
import time
from threading import Event, Lock, Thread

from checks.record import Offer
from frostline.testbed.live import NotAccepted

SENSORS = 6


class Clients:
    """Six threads that offer the planned readings, and one that follows the clock and asks after them."""

    def __init__(self, mesh, planned):
        self.mesh = mesh
        self.hour = 0
        self.offers = []
        self.troubles = []
        self.states = {}
        self.stopping = Event()
        self.polling = Lock()
        self.threads = [Thread(target=self._sense, args=[planned[n::SENSORS]]) for n in range(SENSORS)]
        self.threads.append(Thread(target=self._watch))
        for thread in self.threads:
            thread.start()

    def stop(self, path):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        path.write_text("".join(json.dumps(dataclasses.asdict(offer)) + "\n" for offer in self.offers))

    def poll(self, settled_too=False):
        with self.polling:
            for offer in [offer for offer in self.offers if offer.reading]:
                was = self.states.get(offer.reading, "pending")
                if was != "pending" and not settled_too:
                    continue
                told = self.mesh.reading(offer.reading)
                self.states[offer.reading] = told.state
                if was not in ("pending", told.state):
                    self.troubles.append(f"{offer.reading} was {was}, and is now {told.state}")
                elif was == "pending" != told.state:
                    setattr(offer, f"{told.state}_at", told.settled_at)

    def compare(self, ledger):
        """The mesh's own ledger may know more than a client that got no reply, but never otherwise."""
        rows = {row.payload: row for row in ledger}
        for offer in self.offers:
            row = rows.get(offer.payload, Offer(0, offer.mote, offer.payload, "refused"))
            same = (offer.outcome, offer.reading) == (row.outcome, row.reading)
            same &= math.isclose(offer.sealed_at, row.sealed_at, abs_tol=1e-6)
            if not same and offer.outcome != "unknown":
                yield f"a client saw {offer}, but the ledger has {row}"

    def _sense(self, planned):
        for at, mote, payload in planned:
            while self.hour < at:
                if self.stopping.wait(0.01):
                    return
            offer = Offer(self.hour, mote, payload, "unknown")
            try:
                reading = self.mesh.submit(mote, bytes.fromhex(payload))
                offer = Offer(reading.at, mote, payload, "accepted", reading.id)
            except NotAccepted as refusal:
                offer.outcome = "refused" if refusal.refused else "unknown"
            except Exception as error:
                self._note(error)
            self.offers.append(offer)

    def _watch(self):
        polled = 0
        while not self.stopping.wait(0.03):
            try:
                self.hour = self.mesh.status().hour
                if time.monotonic() > polled + 1:
                    self.poll()
                    polled = time.monotonic()
            except Exception as error:
                self._note(error)

    def _note(self, error):
        """A mesh that is down may say so in words of its own; anything else is a raw failure."""
        if not type(error).__module__.startswith("frostline"):
            self.troubles.append(f"the client raised {error!r}")
