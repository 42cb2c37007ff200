"""A mote on a real Linux device: its provisioning, its host, and adapters for its radio, flash and sensor."""
