//! A request's author between replicas. Without a name, it is encoded as an optional serial number,
//! which is all that replicas below level 4 can read.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Author, CertificateSerial};

#[derive(BorshSerialize, BorshDeserialize)]
enum Encoded {
    None,
    Unnamed(CertificateSerial),
    Named(Vec<u8>),
}

#[inline]
pub fn serialize(author: &Option<Box<Author>>, writer: &mut impl io::Write) -> io::Result<()> {
    let encoded = match author {
        None => Encoded::None,
        Some(author) if author.name.is_none() => Encoded::Unnamed(author.certificate),
        Some(author) => {
            let mut bytes = Vec::with_capacity(Author::MAX_SIZE);
            author.encode(&mut bytes);
            Encoded::Named(bytes)
        }
    };
    encoded.serialize(writer)
}

#[inline]
pub fn deserialize(reader: &mut impl io::Read) -> io::Result<Option<Box<Author>>> {
    let author = match Encoded::deserialize_reader(reader)? {
        Encoded::None => return Ok(None),
        Encoded::Unnamed(certificate) => Author::unnamed(certificate),
        Encoded::Named(bytes) => Author::decode(&bytes)
            .filter(|it| it.name.is_some())
            .ok_or(io::ErrorKind::InvalidData)?,
    };
    Ok(Some(Box::new(author)))
}
