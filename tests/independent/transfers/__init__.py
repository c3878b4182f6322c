"""Transfers of two legs, by programs that retry, restart and crash, at banks whose proxies fail."""
