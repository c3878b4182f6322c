# A host went on showing its old certificate, and took another host's

Found by the tester `access`, a model. Cases: `host-with-kept-certificate-is-refused`, `sighup-takes-another-hosts-certificate`.

## How it showed
After a change of keys with `--keep`, all other hosts refused this one's calls for good. And SIGHUP took a certificate that a start would have
refused.

## Cause
A resumed TLS session stands for the certificate that earned its ticket, and earns the next ticket. The name was checked only at the start.

## Fix
A ticket holds the TLS context that earned it, and is used only under that one. This covers the pools to the banks too. A reload refuses to change a
host's name or role.

## Test
`Http.ShowsTheNewCertificateAfterAReloadAndTakesNoOtherHosts`.
