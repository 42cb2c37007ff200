# T77: all was green over a dead logger or a known gap

## How it showed
Independent tests of everyday use and of the pages found it on real daemons of 0.6.0 with a gateway. A logger had been dead for six hours, or a table showed a gap, and the page, `status` and the metrics said that nothing was wrong. So they did after two motes were wiped with their readings, while no gateway had ever called, and while a sensor gave only error codes. A rehearsal's mesh knows of every loss, and had hidden all this.

## The cause
A station was judged as of the last flight, while "No sign of trouble" was dated by the office's latest round. Every gap that ended after that flight was taken to be still on its way. A new flash, a refusal between flights and a bad value were no risks at all.

## The fix
A gap is on its way only if no later record has come. `StationStatus.between_flights` calls a logger stopped once two records are 90 minutes late by its mote's last round, and its count of lacking records is then "not known". So is that of a mote which the office does not hear. New risks name another flash (`another_flash`), and sensors with no good value (`site_faulty`, or `error_codes` without a site file). Readings that the gateways' numbers show to be refused or not relayed count under `refused` and `missing`. An office that hears no mote is grey.

## What it costs
A logger whose file is handed over in batches counts as stopped between them, as it already did at a flight. A page that is still on its way to the gateway may turn the page amber until it comes. A depth whose cells have always been empty is taken not to be fitted, and is no risk.

## The tests
`tests/office/test_between_flights.py`, `tests/watch/test_unknown_losses.py`, and on real daemons `tests/watch/test_real_gateway_in_a_browser.py`.
