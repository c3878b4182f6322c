# A cut layer was filled with zeros

**Found by** a tester (a model), with `a-cut-layer-is-filled-with-zeros`.

**How it showed.** The guest read `amount=125` for `amount=125000`.

**Cause.** A layer is padded, since some tools write no end. The padding passed for content.

**Fix.** Each file must end within the layer's own bytes.

**Cost.** One more pass over the headers.

**Tests.** `Layers.OneMayEndWithItsLastByteButNotBefore`.
