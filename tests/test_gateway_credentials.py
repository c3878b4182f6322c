"""Whose a key is, and what becomes of keys and settings when an exposure changes."""

import base64
import json

import pytest

from harness import wait_for
from open_bugs import open_bug
from test_gateway import Web, certify, client_of, program, refusal, trusting  # noqa: F401
from test_gateway_keys import key, start  # noqa: F401


@pytest.fixture
def web(steady_cluster, start):  # noqa: F811
    return start(steady_cluster)


def expose(web, *options):
    exposure, = web.cluster.keel("vm", "expose", web.name, web.hostname, *options)["hostnames"]
    return exposure["settings"]


def test_a_caller_that_is_known_by_a_usual_header_gets_no_others_response(web):
    for name in ("X-Api-Key", "apikey", "X_Auth_Token", "Ocp-Apim-Subscription-Key", "X-Forwarded-User",
                 "X-Auth-Request-Email", "X-Realtime-Api-Key", "X-Agent-Token", "X-SSL-Client-DN"):
        first = web.ask(f"/?tag={name}", None, key(name) | {name: "alice"})
        for other in ({name: "bob"}, {}):
            assert refusal(web.ask(f"/?tag={name}", None, key(name) | other)) == (422, "key-mismatch", True)
        retry = {name: "alice", "X-Auth-Timestamp": "2", "X-Request-Id": "2", "User-Agent": "later",
                 "X-SSL-Session-ID": "2"}
        assert web.ask(f"/?tag={name}", None, key(name) | retry, via="h2").body == first.body


def token(subject, issued, ids=("jti",), **more):
    claims = json.dumps({"iss": "proxy", "sub": subject, "iat": issued, "exp": issued + 60}
                        | dict.fromkeys(ids, issued) | more)
    return f"e30.{base64.urlsafe_b64encode(claims.encode()).decode().rstrip('=')}.signature{issued}"


def test_a_token_that_a_proxy_signs_anew_names_the_same_caller(web):
    def statuses(name, *values, **beside):
        tag = str(next(web.cluster.numbers))
        got = [web.ask(f"/?tag={tag}", None, key(tag, **beside) | {name: value}).status for value in values]
        assert web.runs()[tag] == 1
        return got

    tries = token("alice", 1), token("alice", 22), token("bob", 1), "opaque"
    assert statuses("X-Jwt-Assertion", *tries, Authorization="secret") == [200, 200, 422, 422]
    assert statuses("X-Gateway-Signature", *tries, Authorization="secret") == [200] * 4  # No credential.
    # Anyone could have written the claims, and nothing else shows who did.
    assert statuses("X-Jwt-Assertion", *tries) == [200, 422, 422, 422]
    assert statuses("X-User-Token", *tries, Authorization="shared") == [200, 422, 422, 422]

    expose(web, "--credential-header", "!X-User-Token")
    wait_for(lambda: statuses("X-User-Token", *tries) == [200, 200, 422, 422], "the setting to count")
    assert statuses("X-User-Token", "opaque", "another") == [200, 200]
    entra = [token(user, issued, ("uti", "aio", "rh"), tid=tenant)
             for user, issued, tenant in (("alice", 1, 1), ("alice", 2, 1), ("bob", 1, 1), ("alice", 1, 2))]
    assert statuses("X-User-Token", *entra) == [200, 200, 422, 422]


def test_a_balancers_cookie_is_no_credential(web):
    cookies = "session=alice", "SERVERID=h2; session=alice", "SERVERID=h2; session=bob"
    assert [web.ask(headers=key("k", Cookie=each)).status for each in cookies] == [200, 200, 422]
    assert web.runs() == {"": 1}


@open_bug("a repeat whose only credential is new in each try looks like a stranger's request")
@pytest.mark.parametrize("tokens", [(token("alice", 1), token("alice", 22)), ("opaque", "renewed")],
                         ids=["jwt", "opaque"])
def test_a_true_repeat_with_a_new_token_gets_the_first_response(web, tokens):
    tag = str(next(web.cluster.numbers))
    first, repeat = (web.ask(f"/?tag={tag}", None, key(tag, Authorization=f"Bearer {one}")) for one in tokens)
    assert (repeat.status, repeat.body) == (200, first.body)


def test_a_true_repeat_outlasts_a_change_of_the_credential_headers(web):
    def send(name, **headers):
        return web.ask(f"/?tag={name}", None, key(name, **headers))

    before = send("before", Branch="east")
    expose(web, "--credential-header", "Branch")
    wait_for(lambda: send("before").status == 422, "the header to count")
    during = send("during", Branch="east")
    assert send("before", Branch="east").body == before.body
    expose(web, "--credential-header", "none")
    wait_for(lambda: send("before").status == 200, "the header to count no more")
    assert send("during", Branch="east").body == during.body
    assert [send("during", **other).status for other in ({}, {"Branch": "west"})] == [422, 422]
    assert web.runs() == {"before": 1, "during": 1}


def test_a_key_belongs_to_a_certificates_holder_through_a_renewal(web, tmp_path):
    def holder(subject, other_name, authority="root"):
        chain = certify(tmp_path, "holder", "-CA", f"{authority}.pem", "-CAkey", f"{authority}.key",
                        "-subj", subject, "-addext", f"subjectAltName=DNS:{other_name}")
        tls = trusting(web.cluster)
        tls.load_cert_chain(chain, chain.with_suffix(".key"))
        return tls

    def statuses(name, *holders):
        return [web.ask(f"/?tag={name}", None, key(name), tls=holder(*each)).status for each in holders]

    (tmp_path / "both.pem").write_text("".join(certify(tmp_path, n).read_text() for n in ("root", "other")))
    expose(web, "--client-ca", tmp_path / "both.pem")
    wait_for(lambda: web.ask("/runs").status == 403, "the host to ask for certificates")
    assert statuses("named", ("/CN=alice", "a"), ("/CN=alice", "b"), ("/CN=alice", "a", "other")) == [
        200, 200, 422]
    assert statuses("unnamed", ("/O=all", "a"), ("/O=all", "a"), ("/O=all", "b")) == [200, 200, 422]
    assert web.runs(tls=holder("/CN=bob", "b")) == {"named": 1, "unnamed": 1}
    expose(web, "--no-client-ca")
    wait_for(lambda: web.ask("/runs").status == 200, "the host to let anyone in")
    assert web.ask("/?tag=named", None, key("named")).status == 422


def test_exposing_again_changes_only_what_it_names(web, tmp_path):
    settings = expose(web, "--client-ca", certify(tmp_path, "root"), "--credential-header", "Branch",
                      "--no-effect", 401)
    settings["key_lifetime_s"] = 500
    assert expose(web, "--key-lifetime", 500) == settings
    web.cluster.keel("vm", "unexpose", web.name, web.hostname)
    by_api = web.cluster.call("POST", f"/v1/vms/{web.name}/expose?hostname={web.hostname}")
    assert by_api.json()["settings"] == settings
    assert refusal(web.ask()) == (403, "forbidden", False)
    assert expose(web, "--no-client-ca") == settings | {"client_ca": ""}


def test_a_vm_that_is_made_anew_keeps_out_those_whom_its_namesake_did(web, program, tmp_path):  # noqa: F811
    expose(web, "--client-ca", certify(tmp_path, "root"))
    web.cluster.keel("vm", "delete", web.name)
    web.cluster.keel("vm", "create", web.name, "--program", program, "--http", 8080, "--expose", web.hostname,
                     "--accept-repeats")
    assert wait_for(lambda: (status := web.ask().status) != 404 and status, "the new route") == 403
    assert expose(web)["client_ca"]


def test_no_header_that_could_pass_for_keels_own_reaches_the_program(web):
    assert "Keel.Owner" not in web.ask(headers={"Keel.Owner": "operator:root"}).json()["head"]
