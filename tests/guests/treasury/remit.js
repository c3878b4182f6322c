// Pays an HTTPS bank with `fetch`, and retries under its own keys after a short timeout. It is
// `between-requests`, and dies at SIGTERM.
const http = require("http");
const { randomUUID } = require("crypto");
const { setTimeout: sleep } = require("timers/promises");

async function pay(transfer, leg) {
  const headers = { "Idempotency-Key": randomUUID() };
  for (;; await sleep(50)) {
    try {
      const signal = AbortSignal.timeout(300);
      const options = { method: "POST", body: `${transfer}.${leg}`, headers, signal };
      const response = await fetch(`${process.env.KEEL_OUTLET_URL}/orders/pay`, options);
      await response.text();
      if (response.ok) return;
    } catch {}
  }
}

http.createServer(async (request, response) => {
  if (request.url == "/exit") process.exit(0);
  let order = "";
  for await (const part of request) order += part;
  const [transfer, pauseMs] = order.split(" ");
  await pay(transfer, "debit");
  await sleep(Number(pauseMs));
  await pay(transfer, "credit");
  response.end("done\n");
}).listen(8080);
