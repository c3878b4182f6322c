"""Options that say when a program may be ended. A test gives one only if it is true of its guest."""

BETWEEN_REQUESTS = ("--safe-to-end", "between-requests")
ON_EXIT = ("--safe-to-end", "on-exit")
WORKER = ("--kind", "worker")  # Enough for a program without a port that never pays.
