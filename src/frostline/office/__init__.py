"""The office: it takes gateways' uploads, archives their readings, and raises alarms (docs/gateway.md).

- `core.py` checks an upload and says what follows from it, with `presence.py` and `alarms.py`. These have no
  I/O and no clock, so simulations call them too.
- `service.py` joins the core to the office's file (`store.py`), and `server.py` serves that over HTTPS.
  `credentials.py` has the certificate and the gateways that may call, and `daemon.py` runs it all.
- `publisher.py` sends what is stored to the destinations of `sinks.py`. `values.py` makes the messages.
"""
