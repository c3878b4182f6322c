"""Instructions over plain TCP, from clients through a guest to a bank that has no idempotency keys."""
