# A VM that could not be repaired kept a cut-off controller in office

Found by the tester `links`, a model. Case: `one-unrepairable-vm-keeps-a-cut-off-controller`.

## How it showed
The controller was cut from one VM's primary, and a backup of that VM died. An unrelated VM had lost two hosts. The first was never repaired.

## Cause
The controller put off resigning for as long as any VM whose primary it heard lacked a host.

## Fix
It puts that off for `repair.after_s` and 10 s at most.

## Test
`SicknessUnderControl.AVmThatCannotBeRepairedKeepsNoControllerInOffice`.
