//! Verifies every receipt: its inclusion proof at once, its signature in a later batch.

use foldhash::HashSet;
use realmlog_crypto::{BatchItem, verify_batch};
use realmlog_protocol::{Hash, Receipt, Signature};

use super::{Driver, PendingEvent};
use crate::observer::ViolationKind;

const SIGNATURE_BATCH_SIZE: usize = 256;

/// The signatures that await verification. Receipts of one station batch share one.
#[derive(Default)]
pub(super) struct ReceiptVerifier {
    /// The station's organization index, the signed message and the signature.
    signatures: HashSet<(usize, Hash, Signature)>,
}

impl ReceiptVerifier {
    /// Checks that `receipt` proves `event`, and queues its signature.
    pub fn add_receipt(&mut self, driver: &Driver, event: &PendingEvent, receipt: &Receipt) {
        let (realm, certificate) = (&event.context.realm, &receipt.certificate);
        let is_consistent = receipt.header.realm == realm.id
            && certificate.station_certificate
                == driver.organizations[realm.station].station.certificate_id
            && receipt.includes_event(&event.event_id);
        let Some(message) = certificate
            .batch
            .compute_message(receipt.header.compute_hash())
            .filter(|_| is_consistent)
        else {
            let describe = || {
                format!(
                    "the receipt of event {} in realm {} does not prove it",
                    event.event_id, realm.id
                )
            };
            return driver.observer.report_violation(ViolationKind::InvalidReceipts, describe);
        };
        self.signatures.insert((realm.station, message, certificate.batch.signature));
        if self.signatures.len() >= SIGNATURE_BATCH_SIZE {
            self.verify_signatures(driver);
        }
    }

    /// Verifies the queued signatures.
    pub fn verify_signatures(&mut self, driver: &Driver) {
        let signatures: Vec<_> = self.signatures.drain().collect();
        let items = signatures.iter().map(|(station, message, signature)| BatchItem {
            key: &driver.organizations[*station].station.station_key,
            message: *message,
            signature,
        });
        let verdicts = verify_batch(&items.collect::<Vec<_>>());
        for ((station, ..), _) in signatures.iter().zip(verdicts).filter(|(_, is_valid)| !is_valid)
        {
            let describe =
                || format!("a receipt is not signed by the station of organization {station}");
            driver.observer.report_violation(ViolationKind::InvalidReceipts, describe);
        }
    }
}
