"""Where a drone flies: paths over the motes, their height above the ground, and files for autopilots."""
