"""A real S3 server: SeaweedFS, which `scripts/setup test` installs. It needs a private network."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness.cluster import wait_for

WEED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "keel/seaweedfs/bin/weed"
ADDRESS = "127.0.7.1"
BUCKET = "vault"
RIGHTS = {"admin": ["Admin", "Read", "List", "Write"], "host": ["List", "Write"], "reader": ["Read", "List"]}
# It has sockets of fixed names in /tmp, so its folder takes that one's place. The program may be under /tmp.
IN_OWN_TMP = 'exec 3<"$0" && mount --bind . /tmp && cd /tmp && exec /proc/self/fd/3 "$@"'


class S3Server:
    """It serves one bucket over TLS. Each name in RIGHTS has a file of credentials in the folder."""

    @classmethod
    @contextmanager
    def start(cls, folder: Path, object_lock: bool = False) -> Iterator["S3Server"]:
        with closing(cls(folder)) as server:
            header = f"x-amz-bucket-object-lock-enabled: {str(object_lock).lower()}"
            wait_for(lambda: server.call("PUT", "", headers=[header])[0] in (200, 409), "the bucket", 120)
            wait_for(lambda: server.call("PUT", "/ready", b"yes")[0] == 200, "the store to take objects", 120)
            yield server

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.url = f"https://{ADDRESS}:8333/{BUCKET}"
        self.ca = folder / "certificate.pem"
        (folder / "data").mkdir(parents=True)
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                        "-nodes", "-subj", "/CN=store", "-addext", f"subjectAltName=IP:{ADDRESS}",
                        "-keyout", folder / "key.pem", "-out", self.ca], check=True, capture_output=True)
        identities = []
        for name, rights in RIGHTS.items():
            secret = f"{name}/secret+"
            (folder / name).write_text(
                f"[default]\r\naws_access_key_id = {name}\r\naws_secret_access_key = {secret}\r\n")
            identities.append(
                {"name": name, "actions": rights, "credentials": [{"accessKey": name, "secretKey": secret}]})
        (folder / "s3.json").write_text(json.dumps({"identities": identities}))
        with open(folder / "output.log", "w") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount", "sh", "-c", IN_OWN_TMP, WEED,
                 "-logtostderr", "server", "-dir=data", f"-ip={ADDRESS}", "-master.peers=none",
                 "-master.telemetry=false", "-volume.max=100", "-volume.minFreeSpace=0", "-s3",
                 "-s3.config=s3.json", "-s3.port.iceberg=0", f"-s3.cert.file={self.ca.name}",
                 "-s3.key.file=key.pem"], cwd=folder, stdout=log, stderr=log)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextmanager
    def frozen(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def call(self, method: str, target: str, body: bytes | None = None,
             headers: list[str] | None = None) -> tuple[int, bytes]:
        """As the administrator. The status is 0 if there was no answer."""
        assert self.process.poll() is None, f"the S3 server has ended: see {self.folder}/output.log"
        command = ["curl", "--silent", "--max-time", "30", "--noproxy", "*", "--cacert", str(self.ca),
                   "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "admin:admin/secret+",
                   "--request", method, "--write-out", "%{http_code}", self.url + target]
        for header in ["x-amz-content-sha256: UNSIGNED-PAYLOAD", "content-type: application/octet-stream",
                       *(headers or [])]:
            command += ["--header", header]
        command += [] if body is None else ["--data-binary", "@-"]
        output = subprocess.run(command, input=body, capture_output=True).stdout
        return int(output[-3:]), output[:-3]
