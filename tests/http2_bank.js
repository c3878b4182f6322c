// An HTTPS service on Node's HTTP/2. Usage: node http2_bank.js ADDRESS FOLDER MOST_STREAMS
//
// A request's `script` lists what to do at its first, second and later arrivals, and after one with `last` it
// takes no new connection. It prints its port, and then a line for each arrival and each reset.
const fs = require("fs");
const http2 = require("http2");

const [address, folder, mostStreams] = process.argv.slice(2);
const codes = http2.constants;
const note = (fields) => fs.writeSync(1, JSON.stringify(fields) + "\n");
const arrivals = new Map();
const held = [];
let wantsHttp1 = false;

function pay(request, response, body) {
  response.writeHead(201, {"x-quoted": request.headers.authorization, "set-cookie": ["a=1", "b=2"]});
  response.end(body);
}

const steps = {
  pay,
  hold: (...call) => held.push(call),
  release(...call) {
    for (const each of [...held.splice(0), call]) pay(...each);
  },
  refuse: (request) => request.stream.close(codes.NGHTTP2_REFUSED_STREAM),
  cancel: (request) => request.stream.close(codes.NGHTTP2_CANCEL),
  http1: (request) => request.stream.close(codes.NGHTTP2_HTTP_1_1_REQUIRED),
  only_http1(...call) {
    wantsHttp1 = true;
    pay(...call);
  },
  decline: (request, response) => response.writeHead(402).end(),
  // Node takes a last id of 0 for "the latest", so these two need an earlier stream on their connection.
  goaway_before: (request) => request.stream.session.goaway(codes.NGHTTP2_NO_ERROR, request.stream.id - 2),
  goaway_after(request) {
    const session = request.stream.session;
    session.goaway(codes.NGHTTP2_NO_ERROR, request.stream.id);
    setTimeout(() => session.destroy(), 50);
  },
  cut(request, response) {
    response.writeHead(201);
    response.write("half", () => request.stream.destroy(new Error("cut")));
  },
  large: (request, response) => response.end(Buffer.alloc((1 << 20) + 1)),
  freeze: () => process.kill(process.pid, "SIGSTOP"),
};

const server = http2.createSecureServer({
  cert: fs.readFileSync(`${folder}/service.pem`),
  key: fs.readFileSync(`${folder}/service.key`),
  allowHTTP1: true,
  settings: {maxConcurrentStreams: Number(mostStreams)},
}, (request, response) => {
  if (request.url === "*") return wantsHttp1 ? steps.http1(request) : response.end();
  const url = new URL(request.url, "https://bank");
  const earlier = arrivals.get(url.pathname) ?? 0;
  arrivals.set(url.pathname, earlier + 1);
  const step = (url.searchParams.get("script") ?? "pay").split(",")[earlier] ?? "pay";
  const seen = {path: url.pathname, version: request.httpVersion, port: request.socket.remotePort,
                key: request.headers["idempotency-key"]};
  request.on("aborted", () => note({...seen, event: "reset"}));
  request.on("error", () => {});
  const pieces = [];
  request.on("data", (piece) => pieces.push(piece));
  request.on("end", () => {
    note({...seen, event: "arrival"});
    if (url.searchParams.has("last")) server.on("connection", (socket) => socket.destroy());
    steps[wantsHttp1 && request.httpVersion === "2.0" ? "http1" : step](request, response, Buffer.concat(pieces));
  });
});
server.on("sessionError", () => {});
server.listen(0, address, () => note({port: server.address().port}));
