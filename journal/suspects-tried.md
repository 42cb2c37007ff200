# Suspicions that were tried

Each of these stood in [the list of suspects](../checks/suspects.md), and proved not to break a promise, or could not be shown.

## The drone and its archive

## The flash and the store

## The daemon, its clock and its radio

## Tools

## The checker

## Sealing
