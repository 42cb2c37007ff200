"""Ways of spreading a batch as codewords. All stand behind `relay.Disseminator`."""
