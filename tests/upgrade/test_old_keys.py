"""Keys and exposures that 0.5.0 stored, through an upgrade."""

from harness import wait_for
from test_gateway import ask
from upgrade import veteran
from upgrade.servers import H1, H4, HOSTS
from upgrade.stored import after


def runs(c, key, status=200, via=H4, method="POST"):
    headers = {"Idempotency-Key": key, "X-Api-Key": "alice", "Branch": "east"}
    return ask(c, "old.example", f"/?tag={key}&status={status}", None, headers, method, via=via).json()["run"]


def keys(site, folder):
    c = site.cluster
    site.configure(gateways=True)
    veteran.create(site, folder, "vm", "--expose", "old.example", "--credential-header", "Branch")
    assert [runs(c, "kept"), runs(c, "limited", 429), runs(c, "limited", 429)] == [1, 1, 2]
    assert runs(c, "read", method="GET") == 1
    site.keel("vm", "expose", "vm", "other.example", "--credential-header", "Branch", "--key-lifetime", 500,
              "--no-effect", "none")


@after(keys, "0.5.0")
def test_keys_stop_repeats_and_no_status_frees_one_unless_it_is_chosen(lifted):
    c = lifted.cluster
    for host in HOSTS:
        assert [runs(c, "kept", via=host), runs(c, host), runs(c, host, via=H1)] == [1, 1, 1]
        assert [runs(c, "limited", 429, host), runs(c, "read", via=host, method="GET")] == [3, 1]
    c.keel("vm", "unexpose", "vm", "other.example")
    [again] = c.keel("vm", "expose", "vm", "other.example")["hostnames"]
    chosen = {"credential_headers": ["branch"], "key_lifetime_s": 500, "no_effect_statuses": []}
    assert chosen.items() <= again["settings"].items()
    said = lifted.keel("host", "raise-level")
    assert "old.example: 401, 403, 404 and 429 no longer" in said and "other.example" not in said
    assert [runs(c, key) for key in ("kept", *HOSTS)] == [1] * 5
    c.keel("vm", "expose", "vm", "old.example", "--no-effect", "401,403,404,429")
    fresh = map(str, range(50))
    wait_for(lambda: [runs(c, key := next(fresh), 429), runs(c, key, 429)] == [1, 2], "the choice")
    assert [runs(c, key, method="GET") for key in ("new-read", "new-read", "read")] == [1, 2, 1]
