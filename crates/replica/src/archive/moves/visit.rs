//! The job that reads, and perhaps adds to, one bucket's records of this member's homes.

use mendlog_archive::{Addresses, Archive, BucketId, Home, Homes, Identity, Outage, Roster, Task};

/// What a visit does before it reads the latest record.
#[derive(Clone)]
pub(super) enum Errand {
    Look,
    /// Answer the machines that ask whether the cluster is running.
    Answer,
    /// Ask that.
    Enquire,
    /// Find out whether that enquiry has been answered.
    Listen(u64),
    /// Create the record that follows this number, in the bucket with this ID.
    Claim(BucketId, u64, Home),
}

/// What a bucket says of this member.
#[derive(Clone)]
pub(super) struct Seen {
    pub id: BucketId,
    /// The number of the latest record, or 0.
    pub number: u64,
    /// That record, unless it is absent or damaged.
    pub home: Option<Home>,
    /// The latest homes of the `voters` that the visit was given.
    pub voters: Vec<Home>,
    /// Without a record: whether the unnumbered addresses, which the previous release wrote too,
    /// include this replica's. It is `None` if the member has none.
    pub knows_addresses: Option<bool>,
    /// The number of the enquiry that the visit made, or 0.
    pub enquiry: u64,
    pub is_enquiry_answered: bool,
}

/// The result of the job.
pub(in crate::archive) struct Visited {
    pub(super) errand: Errand,
    /// Whether the visit began during a start, and so read every voter's home.
    pub(super) is_for_start: bool,
    pub(super) seen: Result<Seen, Outage>,
}

impl Errand {
    /// This blocks until the bucket answers or its calls time out.
    pub fn run(
        &self,
        archive: &Archive,
        addresses: &Addresses,
        voters: &[u8],
    ) -> Result<Seen, Outage> {
        let id = match self {
            Self::Claim(id, ..) => archive.expect_bucket(*id).map(|()| *id)?,
            Self::Look | Self::Answer | Self::Enquire | Self::Listen(_) => {
                Identity::read(archive.bucket())?.bucket
            }
        };
        let homes = Homes::list(archive)?;
        let mut enquiry = 0;
        let mut is_enquiry_answered = false;
        match self {
            Self::Look => {}
            // A bucket that refuses writes can still be read.
            Self::Answer => _ = homes.answer_enquiries(),
            Self::Enquire => enquiry = homes.enquire()?,
            Self::Listen(number) => is_enquiry_answered = homes.is_answered(*number)?,
            Self::Claim(_, latest, home) => {
                archive.claim_home(latest.saturating_add(1), home)?;
                // A plan looks for a running replica at these.
                Roster::read(archive.bucket())?.record_addresses(archive, addresses)?;
            }
        }
        let mut own = Ok((0, None));
        let mut theirs = vec![Ok((0, None)); voters.len()];
        let slots = theirs
            .iter_mut()
            .zip(voters)
            .chain([(&mut own, &addresses.replica)]);
        let homes = &homes;
        let tasks =
            slots.map(|(slot, &member)| Box::new(move || *slot = homes.latest(member)) as Task);
        archive.bucket().run_concurrently(tasks.collect());
        let (number, home) = own?;
        let theirs: Vec<_> = theirs.into_iter().collect::<Result<_, _>>()?;
        let knows_addresses = match home {
            Some(_) => None,
            None => archive.knows_addresses(addresses)?,
        };
        // A share that was unmounted meanwhile would have shown no record.
        archive.expect_bucket(id)?;
        Ok(Seen {
            id,
            number,
            home,
            voters: theirs.into_iter().filter_map(|it| it.1).collect(),
            knows_addresses,
            enquiry,
            is_enquiry_answered,
        })
    }
}
