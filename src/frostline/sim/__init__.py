"""The world outside the motes as a model: scenarios, radio, faults, and the discrete-event simulator."""
