"""The disk and the uplink of a gateway, which is a mote that passes readings on to the office."""
