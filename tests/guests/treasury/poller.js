// Asks an HTTPS service for orders with a POST that has no effect, and pays each there. It is `on-exit`.
const fs = require("fs");
const http = require("http");
const { randomUUID } = require("crypto");
const { setTimeout: sleep } = require("timers/promises");

function post(path, body, headers = {}) {
  return new Promise((resolve, reject) => {
    const url = `${process.env.KEEL_OUTLET_URL}/orders${path}`;
    const request = http.request(url, { method: "POST", headers }, async (response) => {
      let text = "";
      for await (const part of response) text += part;
      resolve(response.statusCode < 300 ? text : "");
    });
    request.on("error", reject).end(body);
  });
}

const pay = (transfer, leg) => post("/pay", `${transfer}.${leg}`, { "Idempotency-Key": randomUUID() });

let isEnding = false;
process.on("SIGTERM", () => (isEnding = true));
http.createServer(() => process.exit(1)).listen(8080, async () => {
  fs.appendFileSync("/paid", "");
  const paid = new Set(fs.readFileSync("/paid", "utf8").split("\n"));
  for (; !isEnding; await sleep(20)) {
    for (const order of (await post("/search", "")).split("\n")) {
      const [transfer, pauseMs] = order.split(" ");
      if (paid.has(transfer) || isEnding) continue;
      await pay(transfer, "debit");
      await sleep(Number(pauseMs));
      await pay(transfer, "credit");
      fs.appendFileSync("/paid", `${transfer}\n`);
      paid.add(transfer);
    }
  }
  process.exit(0);
});
