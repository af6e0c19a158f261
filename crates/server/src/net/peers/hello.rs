//! The hello: the first bytes on a connection between replicas, which identify the two ends and
//! the cluster, and negotiate the wire version. Each end states the newest version that it speaks,
//! and the link uses the lower of the two.
//!
//! The dialer sends a hello and the listener answers with its own. The listener answers even a
//! hello that it will refuse, so that both ends can log what is wrong. The dialer then sends one
//! byte to show that it has not given up. Without that byte, an abandoned connection whose hello
//! was delayed by a partition could displace a newer connection.

use std::io;

use mendlog_base::ReplicaId;
use mendlog_replica::WireVersion;
use mendlog_store::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::Class;
use crate::net::security::Transport;

const MAGIC: [u8; 7] = *b"mendlog";

/// What a replica says about itself in every hello.
#[derive(Clone, Copy)]
pub struct Speaker {
    /// The ID of the replica's cluster.
    pub cluster: ClusterId,
    /// The replica's number.
    pub me: ReplicaId,
    /// The newest wire version that the replica speaks.
    pub wire: WireVersion,
}

/// The bytes of a hello. This layout must never change, because it is read before any version has
/// been negotiated.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Hello {
    magic: [u8; 7],
    version: u8,
    cluster: [u8; 8],
    from: u8,
    to: u8,
    class: u8,
}

/// Why a connection between replicas could not be set up, or was closed.
#[derive(Debug, thiserror::Error)]
pub enum HelloError {
    /// The other end sent something that is not a hello.
    #[error("it does not speak mendlog's peer protocol; is this the right port?")]
    Garbage,
    /// The two ends have no wire version in common. The values are the dialer's newest version and
    /// the listener's.
    #[error(
        "the two replicas speak wire versions {0} and {1}, which are too far apart; upgrade one release at a time"
    )]
    Version(u8, u8),
    /// The other end has a different cluster ID.
    #[error("it is of another cluster, or disagrees about this one's name or number of replicas")]
    Cluster,
    /// The dialer reached a different replica than it wanted.
    #[error(
        "replica {reached} is at the address given for replica {wanted}; check the order of --peers"
    )]
    Address { wanted: u8, reached: u8 },
    /// The other end claimed a replica number that does not match its certificate, or that no
    /// peer can have.
    #[error("it claims to be replica {0}, which it cannot be")]
    Impostor(u8),
    /// The connection or its TLS handshake failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Hello {
    fn new(speaker: Speaker, to: u8, class: u8) -> Self {
        Self {
            magic: MAGIC,
            version: speaker.wire.0,
            cluster: speaker.cluster.0.to_le_bytes(),
            from: speaker.me.0,
            to,
            class,
        }
    }

    async fn read(transport: &mut impl Transport) -> Result<Self, HelloError> {
        let mut hello = Self::new_zeroed();
        let (magic, rest) = hello.as_mut_bytes().split_at_mut(MAGIC.len());
        transport.read_exact(magic).await?;
        if *magic != MAGIC {
            return Err(HelloError::Garbage);
        }
        transport.read_exact(rest).await?;
        Ok(hello)
    }

    /// Checks that this hello and its `answer` agree on the cluster and the listener's replica
    /// number, and returns the highest wire version that both ends speak.
    fn check(self, answer: Self) -> Result<WireVersion, HelloError> {
        let wire = WireVersion(self.version)
            .negotiate(WireVersion(answer.version))
            .ok_or(HelloError::Version(self.version, answer.version))?;
        if self.cluster != answer.cluster {
            Err(HelloError::Cluster)
        } else if self.to != answer.from {
            Err(HelloError::Address {
                wanted: self.to,
                reached: answer.from,
            })
        } else {
            Ok(wire)
        }
    }
}

async fn send(transport: &mut impl Transport, bytes: &[u8]) -> io::Result<()> {
    transport.write_all(bytes).await?;
    transport.flush().await
}

/// Performs the dialer's side of the exchange, and returns the link's wire version.
pub async fn offer(
    transport: &mut impl Transport,
    speaker: Speaker,
    to: ReplicaId,
    class: Class,
) -> Result<WireVersion, HelloError> {
    let hello = Hello::new(speaker, to.0, class as u8);
    send(transport, hello.as_bytes()).await?;
    let wire = hello.check(Hello::read(transport).await?)?;
    send(transport, &[0]).await?;
    Ok(wire)
}

/// Whether the other end answers a hello. The hello is of no cluster, so no link is made.
pub async fn answers_hello(mut transport: impl Transport) -> bool {
    let hello = Hello {
        magic: MAGIC,
        version: WireVersion::OLDEST.0,
        ..Hello::new_zeroed()
    };
    send(&mut transport, hello.as_bytes()).await.is_ok()
        && Hello::read(&mut transport).await.is_ok()
}

/// Performs the listener's side of the exchange. Returns the replica number that the dialer claims,
/// and the link's class.
pub async fn answer(
    transport: &mut impl Transport,
    speaker: Speaker,
) -> Result<(ReplicaId, Class), HelloError> {
    let hello = Hello::read(transport).await?;
    let class = Class::ALL
        .get(usize::from(hello.class))
        .ok_or(HelloError::Garbage)?;
    let answer = Hello::new(speaker, hello.from, hello.class);
    send(transport, answer.as_bytes()).await?;
    hello.check(answer)?;
    transport.read_u8().await?;
    Ok((ReplicaId(hello.from), *class))
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: ClusterId = ClusterId(7);

    fn replica(cluster: ClusterId, me: u8) -> Speaker {
        Speaker {
            cluster,
            me: ReplicaId(me),
            wire: WireVersion(11),
        }
    }

    /// Runs both sides: replica 1 of `cluster` dials replica `to`, and reaches replica 2 of cluster
    /// `OURS`.
    async fn dial(
        cluster: ClusterId,
        to: u8,
    ) -> (
        Result<WireVersion, HelloError>,
        Result<(ReplicaId, Class), HelloError>,
    ) {
        let (mut near, mut far) = tokio::io::duplex(64);
        tokio::join!(
            offer(&mut near, replica(cluster, 1), ReplicaId(to), Class::Bulk),
            answer(&mut far, replica(OURS, 2))
        )
    }

    #[tokio::test]
    async fn both_ends_learn_what_is_wrong() {
        assert!(matches!(
            dial(OURS, 2).await,
            (Ok(WireVersion(11)), Ok((ReplicaId(1), Class::Bulk)))
        ));
        assert!(matches!(
            dial(ClusterId(8), 2).await,
            (Err(HelloError::Cluster), Err(HelloError::Cluster))
        ));
        assert!(matches!(
            dial(OURS, 3).await,
            (
                Err(HelloError::Address {
                    wanted: 3,
                    reached: 2
                }),
                Err(HelloError::Address { .. })
            )
        ));
    }

    #[test]
    fn the_bytes_of_a_hello_are_frozen() {
        let hello = Hello::new(replica(OURS, 1), 2, Class::Bulk as u8);
        assert_eq!(
            hello.as_bytes(),
            b"mendlog\x0b\x07\0\0\0\0\0\0\0\x01\x02\x01"
        );
    }

    #[tokio::test]
    async fn neighbouring_releases_use_the_older_wire_version_whichever_dials() {
        for (dialer, listener) in [(11, 12), (12, 11)] {
            let speaking = |me, wire| Speaker {
                wire: WireVersion(wire),
                ..replica(OURS, me)
            };
            let (mut near, mut far) = tokio::io::duplex(64);
            let (offered, answered) = tokio::join!(
                offer(&mut near, speaking(1, dialer), ReplicaId(2), Class::Live),
                answer(&mut far, speaking(2, listener))
            );
            assert_eq!(offered.unwrap(), WireVersion(11));
            assert!(answered.is_ok());
        }
    }

    #[tokio::test]
    async fn a_replica_of_another_version_is_refused_as_that_whichever_end_it_is() {
        let old = |from, to| Hello {
            version: 1,
            ..Hello::new(replica(OURS, from), to, 0)
        };

        let (mut near, mut far) = tokio::io::duplex(64);
        send(&mut near, &[old(1, 2).as_bytes(), &[0]].concat())
            .await
            .unwrap();
        assert!(matches!(
            answer(&mut far, replica(OURS, 2)).await,
            Err(HelloError::Version(1, 11))
        ));
        assert_eq!(Hello::read(&mut near).await.unwrap().version, 11);

        let (mut near, mut far) = tokio::io::duplex(64);
        send(&mut far, old(2, 1).as_bytes()).await.unwrap();
        let offered = offer(&mut near, replica(OURS, 1), ReplicaId(2), Class::Live).await;
        assert!(matches!(offered, Err(HelloError::Version(11, 1))));
    }

    #[tokio::test]
    async fn a_hello_with_any_byte_changed_or_cut_off_is_refused_or_says_something_else() {
        let good = [Hello::new(replica(OURS, 1), 2, 0).as_bytes(), &[0]].concat();
        for (place, byte) in
            (0..size_of::<Hello>()).flat_map(|place| (0..=255).map(move |byte| (place, byte)))
        {
            let mut changed = good.clone();
            changed[place] = byte;
            for bytes in [&changed[..], &changed[..place]] {
                let (mut near, mut far) = tokio::io::duplex(64);
                send(&mut near, bytes).await.unwrap();
                near.shutdown().await.unwrap();
                let link = answer(&mut far, replica(OURS, 2)).await.ok();
                let is_neighbour =
                    place == MAGIC.len() && [10, 12].contains(&byte) && bytes == changed;
                assert_eq!(
                    link == Some((ReplicaId(1), Class::Live)),
                    bytes == good || is_neighbour,
                    "{bytes:?}"
                );
            }
        }
    }

    #[tokio::test]
    async fn a_hello_whose_dialler_has_given_up_makes_no_link() {
        let (mut near, mut far) = tokio::io::duplex(64);
        send(&mut near, Hello::new(replica(OURS, 1), 2, 0).as_bytes())
            .await
            .unwrap();
        near.shutdown().await.unwrap();

        assert!(matches!(
            answer(&mut far, replica(OURS, 2)).await,
            Err(HelloError::Io(_))
        ));
    }
}
