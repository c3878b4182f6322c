"""Debian's own clients and servers keep one connection through kills, moves, a freeze and a cut.

None has keys or retries. Each test is judged by the record of the server.
"""

import json
import os
import shutil
import subprocess
from contextlib import closing
from pathlib import Path

import pika
import psycopg2
import pytest

from harness import wait_for
from harness.connections import create_redis, tunnel
from harness.https_bank import HttpsBank, make_certificate, postgres
from real_peers import RedisCrowd, freeze_and_cut, rabbitmq, sftp_server
from test_connections import cause_faults
from test_files import console, install

pytestmark = pytest.mark.network_faults

EXAMPLES = Path(__file__).parents[1] / "examples"

HTTPS_PAYER = """
import http.client, itertools, json, os, ssl
bank = http.client.HTTPSConnection("bank.example", context=ssl.create_default_context(cafile="/ca.pem"))
bank.connect()
bank.auto_open = False
for number in itertools.count(1):
    bank.request("POST", "/v1/payments", json.dumps({"reference": str(number), "to": "bob", "amount": 1}),
                 {"Authorization": "Bearer " + os.environ["TOKEN"]})
    answer = bank.getresponse()
    assert (answer.status, json.load(answer)["id"]) == (201, number)
"""


def suffer(cluster, vm, await_progress):
    cause_faults(cluster, vm, await_progress)
    freeze_and_cut(cluster, vm, await_progress)


def run_through_faults(cluster, root, rule, command, received, *options, step=2):
    """`received` says how much the server has. It must grow by `step` after each fault."""
    def await_progress():
        wanted = received() + step
        try:
            wait_for(lambda: received() >= wanted, "the server to get more", 60)
        except TimeoutError:
            pytest.fail(f"the client has stopped:\n{console(cluster, 'client')[-3000:]}")

    cluster.keel("vm", "create", "client", "--root", root, "--program", command[0], "--memory", 128,
                 "--connect", rule, "--up-after", 0, "--timeout", 100, *options, "--", *command[1:])
    suffer(cluster, "client", await_progress)
    assert cluster.vm("client")["program"]["restarts"] == 0


def test_the_example_publishes_each_payment_to_rabbitmq_once(start_cluster, tmp_path):
    cluster = start_cluster(reverse="queue.example:5672=127.0.0.1:5672")
    subprocess.run([EXAMPLES / "queue-payer/make-root", tmp_path / "root"], check=True)
    with (rabbitmq(tmp_path / "rabbitmq") as log,
          pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1", heartbeat=0)) as auditor):
        channel = auditor.channel()

        def queued():
            return channel.queue_declare("payments", durable=True).method.message_count

        run_through_faults(cluster, tmp_path / "root", "queue.example:5672",
                           ["/usr/bin/python3", "/pay.py", "amqp://queue.example", 10**9], queued)
        cluster.keel("vm", "stop", "client")
        confirmed = int(console(cluster, "client").split("\n")[-2].removeprefix("confirmed "))
        count = queued()
        assert count >= confirmed > 20
        messages = channel.consume("payments", auto_ack=True, inactivity_timeout=30)
        assert [json.loads(next(messages)[2])["number"] for _ in range(count)] == list(range(1, count + 1))
        assert log.read_text().count("authenticated and granted access") == 2  # One is the auditor's.


def test_psql_commits_each_row_once_over_tls(start_cluster, tmp_path):
    cluster = start_cluster(reverse="db.example:5432=127.0.0.1:5432")
    psql = max(Path("/usr/lib/postgresql").glob("*/bin/psql"))
    root = install(tmp_path / "root", psql)
    make_certificate("DNS:db.example", root / "ca.pem", tmp_path / "key.pem")
    (root / "pay.sql").write_text("prepare pay as insert into payments (number) values ($1);\n" +
                                  "".join(f"execute pay({number});\n" for number in range(1, 500_000)))
    with (postgres(tmp_path / "postgres.log", "listen_addresses=127.0.0.1", "ssl=on",
                   f"ssl_cert_file={root}/ca.pem", f"ssl_key_file={tmp_path}/key.pem") as database,
          closing(psycopg2.connect(database)) as auditor):
        auditor.autocommit = True
        cursor = auditor.cursor()
        cursor.execute("create table payments (id serial, number int, session int default pg_backend_pid())")

        def rows(query):
            cursor.execute(query)
            return cursor.fetchall()

        server = "host=db.example user=bank dbname=postgres sslmode=verify-full sslrootcert=/ca.pem"
        run_through_faults(cluster, root, "db.example:5432",
                           [psql, "--quiet", "--set=ON_ERROR_STOP=1", "--file=/pay.sql", server],
                           lambda: rows("select count(*) from payments")[0][0])
        (session,), = rows("select pid from pg_stat_ssl where ssl")
        paid = rows("select number, session from payments order by id")
        assert paid == [(number, session) for number in range(1, len(paid) + 1)]


def test_a_bank_without_keys_is_paid_once_by_the_guests_own_tls(start_cluster, tmp_path):
    cluster = start_cluster(reverse="bank.example:443=127.0.0.1:9443")
    root = tmp_path / "root"
    subprocess.run([EXAMPLES / "python/make-root", root], check=True)
    (root / "pay.py").write_text(HTTPS_PAYER)
    with HttpsBank.start(tmp_path / "bank", keys=False) as bank:
        bank.kill()
        bank.port = 9443
        make_certificate("DNS:bank.example", bank.ca, bank.folder / "key.pem")
        bank.serve()
        bank.set(delay_ms=20)  # So that faults find a payment that is made and not answered.
        shutil.copy(bank.ca, root / "ca.pem")
        run_through_faults(cluster, root, "bank.example:443", ["/usr/bin/python3", "/pay.py"],
                           lambda: len(bank.paid()), "--env", f"TOKEN={bank.secret}")
        # The payer goes on only with the last payment's receipt, so none before it is in doubt.
        paid = bank.sql("select reference from payments order by id")
        assert paid == [(str(number),) for number in range(1, len(paid) + 1)]


def test_sftp_uploads_100_mb_whole(start_cluster, tmp_path):
    cluster = start_cluster(reverse="files.example:22=127.0.0.1:2222")
    root = install(tmp_path / "root", "/usr/bin/sftp", "/usr/bin/ssh")
    files = tmp_path / "sshd/files"
    with sftp_server(tmp_path / "sshd", 2222) as log:
        (root / "etc").mkdir()
        (root / "etc/passwd").write_text("root:x:0:0::/:/bin/false\n")
        shutil.copy(tmp_path / "sshd/client", root / "key")
        (root / "known_hosts").write_text(f"files.example {(tmp_path / 'sshd/host.pub').read_text()}")
        (root / "batch").write_bytes(batch := os.urandom(100_000_000))
        # At 5 MB/s, and again and again, so that every fault finds an upload under way.
        (root / "commands").write_text("".join(f"put /batch {number}\n" for number in range(20)))
        run_through_faults(cluster, root, "files.example:22",
                           ["/usr/bin/sftp", "-b", "/commands", "-l", 40_000, "-i", "/key",
                            "-oUserKnownHostsFile=/known_hosts", "nobody@files.example"],
                           lambda: sum(file.stat().st_size for file in files.iterdir()), step=500_000)
        wait_for((files / "1").exists, "the first upload to end", 90)
        assert log.read_text().count("Accepted publickey") == 1
    *whole, last = sorted(files.iterdir(), key=lambda file: int(file.name))
    assert [file.read_bytes() == batch for file in whole] == [True] * int(last.name)
    assert batch.startswith(last.read_bytes())
    shutil.rmtree(files)


def test_redis_serves_a_thousand_clients(cluster, tmp_path):
    create_redis(cluster, "cache", tmp_path / "root", "--listen", 6379)
    with tunnel(cluster, "cache", 6379) as way, RedisCrowd(way.ports[6379], 1000) as crowd:
        suffer(cluster, "cache", crowd.await_progress)
        crowd.check_the_servers_record()
