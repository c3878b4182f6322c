// Prints what it was started with, and every file under the folder that TREE names.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <ftw.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int print_file(const char* path, const struct stat* status, int type, struct FTW* place) {
  (void)place;
  char content[64] = "";
  if (type == FTW_SL && readlink(path, content, sizeof content - 1) < 0) return 1;
  if (type == FTW_F) {
    FILE* file = fopen(path, "r");
    if (file == NULL) return 1;
    content[fread(content, 1, sizeof content - 1, file)] = '\0';
    fclose(file);
  }
  printf("file %s %o %lu %s\n", path, status->st_mode, type == FTW_F ? status->st_nlink : 0, content);
  return 0;
}

int main(int count, char** arguments) {
  char folder[PATH_MAX];
  printf("folder %s\n", getcwd(folder, sizeof folder));
  printf("user %u:%u and %d groups\n", getuid(), getgid(), getgroups(0, NULL));
  for (int i = 0; i < count; ++i) printf("argument %s\n", arguments[i]);
  for (char** variable = environ; *variable != NULL; ++variable) printf("variable %s\n", *variable);
  const char* tree = getenv("TREE");
  return tree != NULL && (chdir(tree) != 0 || nftw(".", print_file, 8, FTW_PHYS) != 0);
}
