# The lab apart from the product, and reasons in errors

## The lab
`keel` linked the benchmark and the fault injection, so every production host had them. `keel dev`, `keel bench` and
`keel check` had to go on working, since scripts and the manual use them.

| Option | Verdict |
|---|---|
| Users type `keel-lab dev` | It breaks every script |
| `keel` looks for `keel-lab` in `PATH` | The lab starts the `keeld` that is beside it, so this could silently run another build's servers |
| `keel` runs the `keel-lab` beside it, in place of its own process | Chosen. The process id, signals, streams and exit code stay as they were, and both programs share one `main` |

The first version parsed the whole command line before it ran the lab, and `keel --help dev` then showed an empty page.
Now the lab takes over as soon as its command is named.

`keel` still links the loader, the store's folder and the outlets, for `keel run` and `keel doctor`. It also gets the replica's
code, only because the file that names streams notes events through a replica. `keel-bank` keeps its slow and lossy modes: it
is a stand-in for a bank, and they affect only itself.

## The layers
The check reads includes, and so takes well under a second. Link dependencies would not have done: every target has all of `src`
on its include path, and most of what crosses a layer is in headers. For the folders of decisions it names what is forbidden,
not what is allowed, so that a new container's header needs no entry. It would miss a system call that a library makes.

## Reasons
An error's reason is a word, not an enum. An enum in `base/result.h` would rebuild everything for each new reason, and a host
that passes on a later version's error would lose a value that it does not know. The price is 32 more bytes in an `Error`.

A host of 0.4.0 gives no reason. One table could have turned its messages into reasons, but that would have kept the matching
of English alive. Such an error gets the cautious answer instead. The released clients do match three messages, which therefore
keep their words: "is now another VM, with id", "has used number" and "the VM keeps its old program: ".

Text from other projects is still matched where they give nothing else: etcd's alarms, libarchive's warnings and OpenSSL's
alerts. So is the one refusal by which a `keel-bank` of 0.3.0 is known.
