// tests/test_clerks.py says what the clerks do.
const fs = require('fs');
const http = require('http');
const {setTimeout: sleep} = require('timers/promises');

const ledger = fs.openSync('/ledger', 'a');
let numbers = 0;
let requests = 0;
let working = process.env.MANNER !== 'idle';

function post(form) {
  return new Promise(resolve => {
    const options = {method: 'POST', timeout: 100};
    const call = http.request(process.env.KEEL_OUTLET_URL, options, response => resolve(response.resume().statusCode));
    call.on('timeout', () => call.destroy()).on('error', () => resolve(0)).end(form);
  });
}

async function pay(key) {
  const form = new URLSearchParams({number: ++numbers, key, value: 'paid'}).toString();
  let status;
  while (!(status = await post(form))) await sleep(50);
  fs.writeSync(ledger, `${key} ${status}\n`);
}

const workers = [1, 2, 3].map(async () => {
  for (; working; await sleep(20)) await pay(`node-${process.hrtime.bigint()}`);
});
if (process.env.MANNER === 'graceful') {
  process.on('SIGTERM', async () => {
    working = false;
    await Promise.all(workers);
    while (requests > 0) await sleep(10);
    process.exit(0);
  });
}

http.createServer(async (request, response) => {
  const [path, query] = request.url.split('?');
  if (path === '/crash') process.kill(process.pid, 'SIGKILL');
  requests++;
  if (path === '/pay') await pay(query);
  requests--;
  response.end(path === '/ledger' ? fs.readFileSync('/ledger') : '');
}).listen(8080);
