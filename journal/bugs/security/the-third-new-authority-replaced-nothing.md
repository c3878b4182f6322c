# The third new authority replaced nothing

Found by the tester `runbook`, a model, with `third-replacement-keeps-the-old-authority`.

The block of the runbook exited with 0, and a leaked key went on working. `mv prod previous` failed once `previous/prod` existed, and stood before `&&`, where `set -e` ignores a failure.

Each command now has a line of its own, and each replacement ends in a folder of its own name. Other blocks hid failures too: a missing folder in `install_folder`, a stop before `;` and stops before `wait`. These now fail the block.

Test: `test_each_replacement_makes_a_new_authority_wherever_it_is_stopped`.
