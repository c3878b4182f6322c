# A turn for an empty class

An overloaded run of dense.toml ended with no VM protected. The first guess was its unusually large windows. An independent check then saw the same with default
settings, and found that a daemon had died of `std::out_of_range`. Nothing was lost.

A hurried message moves its flow out of the steady class of `FrameQueue`. If that class was owed a turn and was now empty, the queue still took its first flow.
It now passes over an empty class. No release had the fault.

The first test passed without the fix: a flow with more than a turn's bytes is put back, which happened to mend the list. The flow must end within that turn.
