"""Database servers as guests, with their default settings. test_connections.py has Redis."""

import shutil
from pathlib import Path

import psycopg2

from harness import java, wait_for
from harness.connections import tunnel
from test_files import console, fail_over, install

POSTGRES = Path("/usr/lib/postgresql/15")


def postgres_root(root):
    install(root, "/bin/sh", POSTGRES / "bin/initdb", POSTGRES / "bin/postgres",
            *(POSTGRES / "lib" / name for name in ("plpgsql.so", "dict_snowball.so")))
    shutil.copytree("/usr/share/postgresql/15", root / "usr/share/postgresql/15")
    shutil.copytree("/usr/share/zoneinfo/Etc", root / "usr/share/zoneinfo/Etc")
    for folder in ("etc", "srv", "var/run/postgresql"):
        (root / folder).mkdir(parents=True)
        (root / folder).chmod(0o777)
    (root / "etc/passwd").write_text("postgres:x:999:999::/srv:/bin/sh\n")
    return root


def check_session(cluster, greeting, port, **login):
    """One session, which never reconnects, commits through three failovers."""
    wait_for(lambda: greeting in console(cluster, "db") or cluster.vm("db")["exit"], "the server", 120)
    assert not cluster.vm("db")["exit"], console(cluster, "db")
    with tunnel(cluster, "db", port) as way:
        session = psycopg2.connect(host=way.ports[port][0], port=way.ports[port][1], **login)
        session.autocommit = True
        cursor = session.cursor()
        cursor.execute("create table payments (number integer primary key)")
        for number in range(60):
            cursor.execute(f"insert into payments values ({number})")
            if number % 20 == 9:
                fail_over(cluster, "db")
        cursor.execute("select count(*), sum(number) from payments")
        assert tuple(map(int, cursor.fetchone())) == (60, sum(range(60)))


def test_postgresql_keeps_its_session_and_its_commits_through_failovers(cluster, tmp_path):
    script = f"{POSTGRES}/bin/initdb -D /srv/data && exec {POSTGRES}/bin/postgres -D /srv/data"
    cluster.keel("vm", "create", "db", "--root", postgres_root(tmp_path / "root"), "--program", "/bin/sh",
                 "--memory", 512, "--disk", 256, "--env", "KEEL_USER=999:999", "--listen", 5432,
                 "--up-after", 0, "--", "-c", script)
    check_session(cluster, "ready to accept", 5432, user="postgres")


def test_h2_does_so_too_with_its_threads(cluster, tmp_path):
    java.make_root(tmp_path / "root")
    cluster.keel("vm", "create", "db", "--root", tmp_path / "root", "--program", java.PROGRAM,
                 "--memory", 512, "--disk", 512, "--env", f"LD_LIBRARY_PATH={java.JDK}/lib", "--listen", 5435,
                 "--up-after", 0, "--", *java.arguments("org.h2.tools.Server"), "-pg", "-ifNotExists",
                 "-baseDir", "/app")
    check_session(cluster, "PG server running", 5435, user="sa", password="sa", dbname="books")
