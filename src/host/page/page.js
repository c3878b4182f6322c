// The read-only live page. Text from the cluster only ever becomes text nodes.
const PERIOD_MS = 2000;
const HOSTS_A_ROUND = 24;  // Metrics are read from a few hosts at a time, in turn.
const MAX_ROWS = 200;
const BUSIEST_ROWS = 15;
const STUCK_MS = 15000;  // As the alert has it.
const TONES = ['bad', 'warn', 'good', 'idle'];  // Worst first.

const samples = new Map();  // By host: its last two readings of metrics.
let overview;
let nextHost = 0;

const $ = id => document.getElementById(id);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

async function get(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(3000)});
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response;
}

async function sample(host) {
  const text = await (await get(`v1/hosts/${host.name}/metrics`)).text();
  const values = new Map([...text.matchAll(/^(keel\S+) (\S+)$/gm)].map(([, name, value]) => [name, +value]));
  samples.set(host.name, {before: samples.get(host.name)?.now, now: {at: Date.now(), values}});
}

// The bound below which 99% of recent observations fell, and their rate, over all hosts that are up.
function recent(histogram) {
  const rates = new Map();
  for (const {before, now} of overview.hosts.filter(host => host.up).map(host => samples.get(host.name) ?? {})) {
    const count = `${histogram}_count`;
    if (!before || now.values.get(count) < before.values.get(count)) continue;  // New, or restarted.
    for (const [name, value] of now.values) {
      const bound = name.match(`^${histogram}_bucket\\{le="(.*)"`)?.[1];
      if (!bound) continue;
      const rate = (value - before.values.get(name)) * 1000 / (now.at - before.at);
      rates.set(bound, (rates.get(bound) ?? 0) + rate);
    }
  }
  const total = rates.get('+Inf');
  if (!total) return ['-', 'none lately'];
  const bounds = [...rates.keys()];
  const index = bounds.findIndex(bound => rates.get(bound) >= 0.99 * total);
  const ms = bound => `${+(bound * 1000).toFixed(1)} ms`;
  return [bounds[index] === '+Inf' ? `> ${ms(bounds[index - 1])}` : `≤ ${ms(bounds[index])}`,
          `${Math.round(total)} a second`];
}

const failovers = host => samples.get(host.name)?.now.values.get('keel_failovers_total') ?? 0;

function toneOf(vm) {
  if (['paused', 'halted', 'unknown'].includes(vm.state)) return 'bad';
  if (!vm.drill && (vm.oldest_call_ms > STUCK_MS || vm.calls_in_doubt)) return 'bad';
  if (!vm.protected || vm.state === 'starting') return 'warn';
  return vm.state === 'running' ? 'good' : 'idle';
}

function showSummary() {
  const {lease_store: store, hosts, vms, calls, controller} = overview.status;
  const answering = store.members.filter(member => member.answers).length;
  const unread = overview.hosts.filter(host => host.up && !samples.has(host.name)).length;
  const tile = (label, tone, value, note) => element(
      'div', {className: tone}, element('dt', {}, label), element('dd', {}, value), element('small', {}, note));
  $('summary').replaceChildren(
      tile('Lease store', !store.ok ? 'bad' : answering < store.members.length ? 'warn' : 'good',
           store.ok ? 'quorum' : store.needs_rebuild ? 'old or emptied' : 'no quorum',
           store.needs_rebuild ? 'run keel lease-store rebuild' : `${answering} of ${store.members.length} members answer`),
      tile('Hosts up', hosts.up < hosts.total ? 'warn' : 'good', `${hosts.up} of ${hosts.total}`,
           `controller: ${controller ?? 'none'}`),
      tile('VMs running', vms.paused + vms.halted + vms.unknown ? 'bad' : 'good', `${vms.running} of ${vms.total}`,
           `${vms.paused} paused, ${vms.halted} halted${vms.unknown ? `, ${vms.unknown} unknown` : ''}`),
      tile('VMs protected', vms.protected < vms.total ? 'warn' : 'good', `${vms.protected} of ${vms.total}`,
           'three current replicas'),
      tile('Oldest open call', calls.oldest_ms > STUCK_MS || calls.in_doubt ? 'bad' : 'good',
           calls.oldest_vm ? `${(calls.oldest_ms / 1000).toFixed(1)} s` : 'none',
           `${calls.oldest_vm ? `in ${calls.oldest_vm}; ` : ''}${calls.in_doubt} in doubt`),
      tile('Reply p99', 'idle', ...recent('keel_inbox_seconds')),
      tile('Commit p99', 'idle', ...recent('keel_commit_seconds')),
      tile('Failovers', 'idle', overview.hosts.reduce((sum, host) => sum + failovers(host), 0),
           unread ? `${unread} hosts not yet read` : 'since each daemon started'));
}

function hostCard(host, vms = []) {
  const notes = [!host.up && (host.lost ? 'lost' : 'down'), host.trouble, host.mode !== 'active' && host.mode,
                 failovers(host) && `took over ${failovers(host)}`].filter(Boolean);
  const onclick = () => {
    $('filter').value = host.name;
    showVms();
    $('filter').scrollIntoView();
  };
  return element(
      'button', {className: !host.up || host.trouble ? 'bad' : host.mode === 'active' ? 'good' : 'warn', onclick},
      host.name, ' ', element('small', {}, notes.join(', ')),
      element('div', {}, ...vms.map(vm => element('i', {className: toneOf(vm), title: `${vm.name}: ${vm.state}`}))));
}

const byName = new Intl.Collator('en', {numeric: true}).compare;

function showRacks() {
  const held = Map.groupBy(overview.vms, vm => vm.primary);
  const racks = Map.groupBy(overview.hosts.toSorted((a, b) => byName(a.name, b.name)),
                            host => host.site ? `${host.site}/${host.rack}` : host.rack);
  $('racks').replaceChildren(...[...racks.keys()].sort(byName).map(rack => element(
      'section', {}, element('h3', {}, rack), ...racks.get(rack).map(host => hostCard(host, held.get(host.name))))));
}

const cell = (...content) => element('td', {}, ...content);

function showUnexplained() {
  const {unexplained} = overview.status;
  $('unexplained').hidden = !unexplained.length;
  $('unexplained-vms').replaceChildren(...unexplained.slice(0, MAX_ROWS).map(vm => element(
      'tr', {}, cell(element('i', {className: 'bad'}), vm.vm), cell(vm.id), cell(vm.hosts.join(', ')),
      cell(vm.checkpoint), cell(vm.running_on ?? '-'))));
}

function showBusiest(vms) {
  const order = $('order').value;
  const busiest = vms.filter(vm => vm.usage).sort((a, b) => b.usage[order] - a.usage[order]).slice(0, BUSIEST_ROWS);
  $('busiest').replaceChildren(...busiest.map(({name, usage}) => element(
      'tr', {}, cell(name), ...[usage.requests_per_s, usage.errors_per_s, usage.mean_wait_ms, usage.longest_wait_ms,
                                usage.cpu_share * 100, usage.bytes_per_s / 1024].map(figure => cell(figure.toFixed(1))))));
}

function showVms() {
  const wanted = $('filter').value.trim();
  const labelled = vm => Object.entries(vm.labels).some(label => label.join('=') === wanted);
  const found = overview.vms
      .filter(vm => vm.name.includes(wanted) || vm.state === wanted || vm.replicas.includes(wanted) || labelled(vm))
      .sort((a, b) => TONES.indexOf(toneOf(a)) - TONES.indexOf(toneOf(b)) || byName(a.name, b.name));
  showBusiest(found);
  $('count').textContent = found.length > MAX_ROWS ? `the worst ${MAX_ROWS} of ${found.length}` : '';
  const label = (vm, host) =>
      host + (vm.suspects.includes(host) ? ' (suspect)' : '') + (vm.out.includes(host) ? ' (out)' : '');
  $('vms').replaceChildren(...found.slice(0, MAX_ROWS).map(vm => element(
      'tr', {}, cell(vm.name), cell(element('i', {className: toneOf(vm)}), vm.state), cell(vm.primary ?? '-'),
      cell(vm.generation), cell(vm.replicas.map(host => label(vm, host)).join(', ')), cell(vm.reason))));
}

async function refresh() {
  overview = await (await get('v1/overview')).json();
  const up = overview.hosts.filter(host => host.up);
  const turn = Array.from({length: Math.min(up.length, HOSTS_A_ROUND)}, () => up[nextHost++ % up.length]);
  await Promise.allSettled(turn.map(sample));
  showSummary();
  showUnexplained();
  showRacks();
  showVms();
  $('freshness').textContent = `from ${overview.status.answered_by} at ${new Date().toLocaleTimeString()}`;
}

$('filter').oninput = $('order').onchange = () => overview && showVms();
for (;; await new Promise(resolve => setTimeout(resolve, PERIOD_MS))) {
  if (document.hidden) continue;
  try {
    await refresh();
    document.body.className = '';
  } catch (error) {
    $('freshness').textContent = `Out of date: this host does not answer (${error.message})`;
    document.body.className = 'stale';
  }
}
