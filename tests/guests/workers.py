"""A service whose requests fork, crash and call exec. Its argument is Forking or Threading."""

import http.client
import http.server
import itertools
import os
import resource
import signal
import socketserver
import sys
import threading
import urllib.parse

OUTLET = urllib.parse.urlsplit(os.environ["KEEL_OUTLET_URL"])
NUMBERS = itertools.count(os.getpid() * 2**32 + 1)


def reload():
    os.execv(sys.executable, sys.orig_argv)


def swap(form):
    call = http.client.HTTPConnection(OUTLET.netloc)
    call.request("POST", OUTLET.path, b"number=%d&%s" % (next(NUMBERS), form))
    with call.getresponse() as response:
        response.read()
        return response.status


def exit_first_process():
    os.kill(1, signal.SIGUSR1)
    threading.Event().wait()


class Handler(http.server.BaseHTTPRequestHandler):
    """Its responses have no length, and so end with their connections."""

    def do_POST(self):
        _, name, *words = self.path.split("/")
        self.send_response(200)
        getattr(self, name)(*words)

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, text):
        self.end_headers()
        self.wfile.write(str(text).encode())

    def swap(self):
        self.answer(swap(self.body()))

    def statement(self, ending):
        self.body()
        self.answer("some rows")
        {"close": lambda: None, "success": lambda: os._exit(0), "failure": lambda: os._exit(1),
         "crash": os.abort, "exec": reload, "master": exit_first_process}[ending]()

    def script(self):
        self.body()
        if os.fork() == 0:
            self.answer("some rows")
            os.abort()
        os.wait()

    def overrun(self):
        self.body()
        begun, says_so = os.pipe()
        if (child := os.fork()) == 0:
            self.answer("some rows")
            os.write(says_so, b"x")
            signal.pause()
        os.read(begun, 1)
        os.kill(child, signal.SIGKILL)

    def early(self):
        self.send_header("Content-Length", 0)
        self.end_headers()
        print("read", len(self.body()), "bytes", flush=True)

    def sandbox(self):
        if os.fork() == 0:
            os.closerange(3, 100)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
            print("sandboxed", flush=True)
            while True:
                pass
        self.answer("started")


class Server(getattr(socketserver, sys.argv[1] + "MixIn"), socketserver.TCPServer):
    pass


signal.signal(signal.SIGUSR1, lambda *_: os._exit(0))
Server((os.environ.get("ADDRESS", ""), 8080), Handler).serve_forever()
