"""Run inside a host: flights after the first wait for a file, so that they cannot overtake a slow test."""

import asyncio
from pathlib import Path

from frostline.testbed.cluster.pilot import Pilot
from frostline.testbed.scenario.resolved import FlightPlan


def hold_later_flights(gate: str) -> None:
    try_flight = Pilot._try

    async def held(pilot: Pilot, flight: FlightPlan) -> bool:
        while flight.number and not Path(gate).exists():
            await asyncio.sleep(0.05)
        return await try_flight(pilot, flight)

    Pilot._try = held
