"""Known issues of the guest's kernel."""

import subprocess

from harness import BUILD
from open_bugs import open_bug

HEADERS = "".join(f"#include <{name}.h>\n"
                  for name in "net/if string sys/ioctl sys/mman sys/shm sys/wait unistd".split())

# One worker's mappings fit beside the first's guard pages, but not all four's. Any call may be refused.
CROWD = """
int main(void) {
  const int kind = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  char *area = mmap(0, 3000 * 4096, PROT_READ | PROT_WRITE, kind, -1, 0), byte;
  int up[2], down[2];
  if (pipe(up) != 0 || pipe(down) != 0) return 2;
  for (int worker = 0; worker < 5; ++worker) {
    if (fork() == 0) {
      close(down[1]);
      for (int i = 0; worker == 0 && i < 1500; ++i) mprotect(area + i * 8192, 4096, PROT_NONE);
      for (int i = 0; worker > 0 && i < 2200; ++i) mmap(0, 4096, i % 2 * PROT_READ, kind, -1, 0);
      return write(up[1], "", 1) != 1 || read(down[0], &byte, 1) != 0;
    }
    if (read(up[0], &byte, 1) != 1) return 2;
  }
  usleep(100000);
  close(down[1]);
  while (wait(0) > 0) continue;
}
"""

# Java's NetworkInterface begins with this request.
LISTER = """
int main(void) {
  struct ifreq room[8];
  struct ifconf list = {sizeof room, {(char*)room}};
  return ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCGIFCONF, &list) != 0 || list.ifc_len == 0;
}
"""

# No two processes ever hold more than 16 MiB between them.
SCRIBBLER = """
int main(void) {
  const size_t size = 16 << 20;
  char* area = mmap(0, 2 * size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  int idle[2];
  if (pipe(idle) != 0) return 2;
  if (fork() == 0) return close(idle[1]) + read(idle[0], area, 1);
  if (fork() == 0) return !memset(area, 1, size);
  wait(0);
  memset(area + size, 2, size);
}
"""

READER = """
int main(void) {
  const int id = shmget(IPC_PRIVATE, 4096, 0600);
  void* segment = shmat(id, 0, SHM_RDONLY);
  shmctl(id, IPC_RMID, 0);
  return mprotect(segment, 4096, PROT_READ | PROT_WRITE) == 0;
}
"""


def run_in_vm(folder, source):
    subprocess.run(["cc", "-static", "-xc", "-o", folder / "app", "-"], input=HEADERS + source, text=True,
                   check=True)
    subprocess.run([folder / "app"], check=True)
    return subprocess.run([BUILD / "test/run_guest", "--root", folder, "32", "0", "/app"], text=True,
                          capture_output=True, timeout=120)


@open_bug("several workers' mappings take the room that another's guard pages need", race=True)
def test_no_switch_of_processes_finds_the_page_table_full(tmp_path):
    done = run_in_vm(tmp_path, CROWD)
    assert done.returncode == 0, done.stdout


@open_bug("Java cannot list interfaces, and the console does not say why")
def test_interfaces_are_listed_or_the_refusal_is_named(tmp_path):
    done = run_in_vm(tmp_path, LISTER)
    assert done.returncode == 0 or "refused" in done.stdout, done.stdout


@open_bug("what an ended child wrote takes memory while another child lives")
def test_an_ended_childs_memory_comes_back_beside_other_children(tmp_path):
    done = run_in_vm(tmp_path, SCRIBBLER)
    assert done.returncode == 0, done.stdout


@open_bug("mprotect makes a segment writable that was attached with SHM_RDONLY")
def test_a_segment_that_is_attached_for_reading_stays_so(tmp_path):
    assert run_in_vm(tmp_path, READER).returncode == 0
