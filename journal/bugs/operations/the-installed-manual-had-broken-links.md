# The installed manual had broken links

Found by the tester `journal`, a model, among the known issues. It has no case.

**Cause.** The pages link to source files and examples, and the package had only the pages.

**Fix.** It has the examples too, and a link to any other source becomes the file's name as the pages are installed.

**Test.** `test_the_manual_links_only_to_what_is_installed` in tests/test_package.py.
