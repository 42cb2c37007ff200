# O20: a split mesh looks well if each side has a gateway

## How it showed
It was found by an independent test of gateways, the office and their clients, on real daemons.

Fourteen motes were split into ten and four, with a gateway on each side. For seven hours every round of the small side failed, and its motes said `nothing seals`. The office raised no alarm, and `status` said "No sign of trouble" and "sealing: yes". With a gateway on the small side alone, the alarms came.
With two small sides, the webhook got `sealing_stopped` and a false `sealing_again` at every round, which made 30 messages in six hours.

## The cause
The office pooled the rounds of all gateways, and counted only the failures since the newest seal of any of them. A mote is `heard` if any gateway has it, and nothing notices that two gateways have no mote in common.

## The fix
Each gateway's failed rounds are counted by themselves. Another gateway's later seal makes one good only if that round had at least half of its motes. The alarm ends once no gateway that is heard has two such recent failures.

## The test
`tests/office/test_alarms.py` gives the office the news of two sides, and of three.
