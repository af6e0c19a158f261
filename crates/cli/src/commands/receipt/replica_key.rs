//! Fetches a replica's receipt key, and checks that its holder has the seat that the key is named after.
//!
//! One dishonest member could otherwise give a key in each seat's name in turn, and then sign for them all.

use mendlog_base::ReplicaId;
use mendlog_client::Replica;
use mendlog_client::api::GetStatusResponse;
use mendlog_receipt::PublicKey;
use mendlog_server::{CertIdentity, Identity};

use crate::error::{Context, Error, Result};

/// A key, with the status that it came in.
pub struct ReplicaKey {
    /// The key.
    pub key: PublicKey,
    /// The member that gave it, as its certificate shows if there is TLS.
    member: u8,
    /// The status that it came in.
    pub status: GetStatusResponse,
}

impl ReplicaKey {
    /// Returns `None` for a standby, which signs nothing.
    pub async fn fetch(replica: &Replica) -> Result<Option<Self>> {
        let (status, certificate) = replica.status_and_certificate().await?;
        if !status.members.is_empty() && status.replica >= status.replicas {
            return Ok(None);
        }
        if status.receipt_key.is_empty() {
            return Err(Error::new(format!("{} has no key for receipts", replica.address())).help(
                "a replica makes its key once it has joined a cluster of level 2; see `mendlog status`",
            ));
        }
        let key: PublicKey = status.receipt_key.parse().context(replica.address())?;
        // A founder can have only the seat with its own number.
        let successor = u8::try_from(status.member)
            .ok()
            .filter(|&it| it >= key.name.replicas);
        let member = successor.unwrap_or(key.name.replica);
        if let Some(certificate) = certificate {
            check_holder(member, &certificate, &status.cluster).context(replica.address())?;
        }
        Ok(Some(Self {
            key,
            member,
            status,
        }))
    }

    /// Says when each successor's key was current, so that the proof of an earlier member's key cannot
    /// displace it. A founder has no predecessor.
    ///
    /// A dishonest member could claim a far position, and so outlast its own successor. A claim is
    /// therefore cut back to what half of the answers reach.
    pub fn position_comments(all: &[Self]) -> Vec<String> {
        let mut positions = Vec::from_iter(all.iter().map(|it| it.status.applied_position));
        positions.sort_unstable();
        let reached = positions[(positions.len() - 1) / 2];
        let successors = all.iter().filter(|it| it.member != it.key.name.replica);
        successors
            .map(|it| {
                it.key
                    .position_comment(it.status.applied_position.min(reached))
            })
            .collect()
    }

    /// Checks that a majority of the cluster give each successor the seat that it claims.
    pub fn check_seats(all: &[Self]) -> Result {
        for claim in all.iter().filter(|it| it.member != it.key.name.replica) {
            let (member, seat) = (claim.member, claim.key.name.replica);
            let agrees = |it: &&Self| {
                it.status
                    .members
                    .iter()
                    .any(|it| (it.member, it.replica) == (member.into(), seat.into()))
            };
            let agreeing: std::collections::BTreeSet<_> =
                all.iter().filter(agrees).map(|it| it.member).collect();
            if agreeing.len() < claim.key.name.quorum() {
                return Err(Error::new(format!(
                    "no keys were printed, because too few members confirm that member {member} is replica {seat}"
                ))
                .help("give --addresses every member that has a seat"));
            }
        }
        Ok(())
    }
}

/// Checks that a certificate is that of the member in whose name a key came with it.
pub fn check_holder(member: u8, certificate: &[u8], cluster: &str) -> Result {
    let holder = CertIdentity::read(certificate, cluster)
        .map_err(Error::new)?
        .identity;
    let named = Identity::Replica(ReplicaId(member));
    if holder != named {
        return Err(Error::new(format!(
            "its certificate is {holder}'s, but it gave a key in the name of {named}"
        ))
        .help("that machine may have been taken over"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use mendlog_client::api::MemberStatus;
    use mendlog_receipt::{KeyName, Origin};

    use super::*;

    /// The key of `member` as `replica`, with a status that has member 6 in `seat_of_6`.
    fn answer(member: u8, replica: u8, seat_of_6: u32) -> ReplicaKey {
        let origin = Origin {
            ledger: 1,
            incarnation: 0,
        };
        let six = MemberStatus {
            member: 6,
            replica: seat_of_6,
            ..Default::default()
        };
        ReplicaKey {
            key: PublicKey {
                name: KeyName {
                    origin,
                    replica,
                    replicas: 6,
                },
                bytes: [member; 32],
            },
            member,
            status: GetStatusResponse {
                members: vec![six],
                ..Default::default()
            },
        }
    }

    #[test]
    fn a_successor_cannot_date_its_key_ahead_of_the_others() {
        let mut all = [
            answer(0, 0, 4),
            answer(1, 1, 4),
            answer(2, 2, 4),
            answer(6, 4, 4),
        ];
        for (it, applied) in all.iter_mut().zip([7, 50, 51, u64::MAX]) {
            it.status.applied_position = applied;
        }
        assert_eq!(
            ReplicaKey::position_comments(&all),
            [all[3].key.position_comment(50)]
        );
    }

    #[test]
    fn a_successor_cannot_choose_its_own_seat() {
        let beside_three = |claim| [answer(0, 0, 4), answer(1, 1, 4), answer(2, 2, 4), claim];
        assert!(ReplicaKey::check_seats(&beside_three(answer(6, 4, 4))).is_ok());
        assert!(ReplicaKey::check_seats(&beside_three(answer(6, 5, 5))).is_err());
        assert!(ReplicaKey::check_seats(&[(); 4].map(|()| answer(6, 5, 5))).is_err());
    }
}
