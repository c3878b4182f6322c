"""A check of the promises from outside, which shares no logic with `keel bench` or the simulator."""
