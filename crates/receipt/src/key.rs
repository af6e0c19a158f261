//! Replicas' Ed25519 keys, in the encoding of C2SP's `signed-note`.

use std::fmt;
use std::str::FromStr;

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::sha256::sha256;
use crate::{Error, KeyName, text};

/// The byte that identifies Ed25519 in a key's encoding and in the hash that gives its ID.
const ALGORITHM: u8 = 1;

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// A replica's public key. As text it is a `signed-note` verifier key: `name+ID+base64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey {
    /// Which log and which replica the key is for.
    pub name: KeyName,
    /// The Ed25519 public key.
    pub bytes: [u8; 32],
}

impl PublicKey {
    /// The four bytes that tell this key from other keys with the same name.
    pub(crate) fn id(&self) -> [u8; 4] {
        let name = self.name.to_string();
        let hash = sha256::<2>(&[name.as_bytes(), &[b'\n', ALGORITHM], &self.bytes]);
        *hash.first_chunk().expect("four of 32")
    }

    /// Whether `signature` was made with this key over `message`, which is normally a
    /// [`Checkpoint`](crate::Checkpoint).
    pub fn verify(&self, message: &impl fmt::Display, signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.bytes)
            .verify(message.to_string().as_bytes(), signature)
            .is_ok()
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let id = u32::from_be_bytes(self.id());
        let key = [&[ALGORITHM][..], &self.bytes].concat();
        write!(f, "{}+{id:08x}+{}", self.name, text::base64(&key))
    }
}

impl FromStr for PublicKey {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self, Error> {
        let parse = || {
            let (name, rest) = line.split_once('+')?;
            let (_id, key) = rest.split_once('+')?;
            Some(Self {
                name: KeyName::parse(name)?,
                bytes: text::from_base64(key)?.get(1..)?.try_into().ok()?,
            })
        };
        // Formatting the key again checks its ID and its algorithm byte.
        parse()
            .filter(|key| key.to_string() == line)
            .ok_or(Error::Malformed("a public key"))
    }
}

/// A replica's secret key.
pub struct Signer {
    pair: Ed25519KeyPair,
    public: PublicKey,
}

impl Signer {
    /// Derives the key from `seed`, which must be random and secret.
    pub fn new(name: KeyName, seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("a seed has 32 bytes");
        let bytes = pair.public_key().as_ref().try_into();
        let public = PublicKey {
            name,
            bytes: bytes.expect("a public key has 32 bytes"),
        };
        Self { pair, public }
    }

    /// The key that verifies this signer's signatures.
    pub fn public_key(&self) -> &PublicKey {
        &self.public
    }

    /// Signs the text of `message`, which is normally a [`Checkpoint`](crate::Checkpoint). The same
    /// message always gives the same signature.
    pub fn sign(&self, message: &impl fmt::Display) -> Signature {
        let signature = self.pair.sign(message.to_string().as_bytes());
        let bytes = signature.as_ref().try_into();
        bytes.expect("a signature has 64 bytes")
    }
}
