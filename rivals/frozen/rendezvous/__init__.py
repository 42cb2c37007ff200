"""The default link layer before `csl`. It runs only on the cc2420. journal/rendezvous.md describes it.

There its busiest motes spend less than those of `csl` (journal/csl.md). It is not the default because the
protocol must reply within 192 µs, and 1 ms late nothing seals. Use it to repeat the figures of release 0.2.0.
"""
