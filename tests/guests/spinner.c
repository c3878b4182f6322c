// Computes for ever without a system call, so that only the runner can stop it.
int main(void) {
  for (volatile unsigned long turns = 0;; ++turns) continue;
}
