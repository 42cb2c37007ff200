"""Ways of disseminating a batch as codewords. Each is a `base.Disseminator`."""
