"""A bucket in memory, with as much of S3 as Keel uses, for the faults that a real server will not make."""

import re
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from backup_store import Store


def error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        url = urlsplit(self.path)
        size = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(size)) < size:
            raise ConnectionError("the client has gone")
        key = url.path.removeprefix("/vault").removeprefix("/")
        with self.server.lock:
            status, answer = self.server.answer(self.command, key, dict(parse_qsl(url.query)), body)
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_PUT = do_POST = do_GET

    def log_message(self, *_):
        pass


class Bucket(ThreadingHTTPServer):
    """`fault(method, key)` may give a status, with which the request then gets an error."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.lock = threading.Lock()
        self.objects = {}
        self.versioned = False
        self.refused = []
        self.fault = lambda method, key: None

    def answer(self, method, key, query, body):
        if status := self.fault(method, key):
            self.refused.append(key)
            return status, error("InternalError")
        if method == "PUT":
            self.objects[key] = body
            return 200, b""
        if method == "POST":
            return 200, self.delete(body.decode()).encode()
        if not key:
            return 200, f"<ListBucketResult>{self.listing(query)}</ListBucketResult>".encode()
        return (200, self.objects[key]) if key in self.objects else (404, error("NoSuchKey"))

    def delete(self, request):
        marker = "<DeleteMarker>true</DeleteMarker>" * self.versioned
        rows = ""
        for key in re.findall("<Key>(.*?)</Key>", request):
            self.objects.pop(key, None)
            rows += f"<Deleted><Key>{key}</Key>{marker}</Deleted>" * ("<Quiet>true" not in request)
        return f"<DeleteResult>{rows}</DeleteResult>"

    def listing(self, query):
        after = query.get("continuation-token") or query.get("start-after", "")
        keys = sorted(key for key in self.objects if key.startswith(query.get("prefix", "")) and key > after)
        if "delimiter" in query:
            folders = sorted({key.partition("/")[0] for key in keys})
            return "".join(f"<CommonPrefixes><Prefix>{name}/</Prefix></CommonPrefixes>" for name in folders)
        page = keys[:int(query["max-keys"])]
        rows = [f"<Contents><Key>{key}</Key><Size>{len(self.objects[key])}</Size></Contents>" for key in page]
        if page != keys:
            rows.append("<IsTruncated>true</IsTruncated>")
            rows.append(f"<NextContinuationToken>{page[-1]}</NextContinuationToken>")
        return "".join(rows)


@contextmanager
def bucket_for(cluster):
    """Has the cluster's hosts use a new bucket. Its `store` is for the commands."""
    with Bucket() as bucket:
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        credentials = cluster.directory / "s3-credentials"
        credentials.write_text("aws_access_key_id=test\naws_secret_access_key=test\n")
        bucket.store = Store(cluster.directory / "backup.key")
        bucket.store.options |= {"store": f"http://127.0.0.1:{bucket.server_port}/vault",
                                 "credentials": credentials}
        try:
            cluster.add_settings(bucket.store.make_key() + f'credentials = "{credentials}"\n')
            yield bucket
        finally:
            bucket.shutdown()
