# Bug: `import` called a public key private

Found by an independent, model-run test. With a key in `ssh-agent`, the key file is a `.pub` file, which a site may well publish. `import` refused it as "the private signing key", and no flag helped. The check compared files, and predated agents. It now applies only if the key file holds a private key.

Test: `TestPublisherSignsWithSSHAgent`.
