//! Reads the deletions that releases up to 0.6.0 wrote to logs, pending files and backups.

use nearfield_membership::migration::released;
use nearfield_membership::{ClusterId, Deletion, DeletionRecord, History};
use serde::Deserialize;

use super::DatedDeletion;

#[derive(Deserialize)]
pub(super) struct StoredDeletion {
    #[serde(flatten)]
    record: StoredRecord,
    unix_seconds: u64,
    is_time_upper_bound: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredRecord {
    WithHistory {
        record: DeletionRecord,
    },
    /// Its `unix_seconds` is the second of the commit, in cluster time.
    WithoutHistory {
        cluster_id: ClusterId,
        deletion: released::Deletion,
    },
}

impl From<StoredDeletion> for DatedDeletion {
    fn from(stored: StoredDeletion) -> Self {
        let record = match stored.record {
            StoredRecord::WithHistory { record } => record,
            StoredRecord::WithoutHistory {
                cluster_id,
                deletion,
            } => {
                let deletion = Deletion::from(deletion);
                let saved_before = stored.unix_seconds.saturating_add(1);
                DeletionRecord {
                    selector: deletion.selector.restrict_to_saved_before(saved_before),
                    end_version: deletion.number,
                    history: History::without_terms(cluster_id),
                    predates_age_counter: true,
                }
            }
        };
        Self {
            record,
            unix_seconds: stored.unix_seconds,
            is_time_upper_bound: stored.is_time_upper_bound,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use nearfield_daemon::checksummed_line::{decode_checksummed_line, encode_checksummed_line};

    use crate::control::LogEntry;

    #[test]
    fn an_entry_of_0_6_0_ends_at_its_number_and_with_its_second() {
        let selector = json!({
            "function": "/f", "version": "1", "params_sha256": null, "shard": null,
            "saved_since": null, "saved_before": null, "includes_undated": false,
        });
        let line = encode_checksummed_line(&json!({"deletion": {
            "cluster_id": u64::MAX, "deletion": {"number": 5, "selector": selector},
            "unix_seconds": 100, "is_time_upper_bound": false, "has_offline_node": true,
        }}));
        let entry: LogEntry = decode_checksummed_line(&line).unwrap();
        let record = &entry.as_deletion().unwrap().record;
        assert_eq!(record.selector.version.as_deref(), Some("1"));
        assert_eq!(record.selector.saved_before, Some(101));
        assert!(record.selector.includes_undated);
        assert_eq!(record.end_version, 5);
        assert!(record.predates_age_counter);
        assert_eq!(record.history, History::without_terms(ClusterId(u64::MAX)));

        let line = encode_checksummed_line(&entry);
        assert_eq!(decode_checksummed_line::<LogEntry>(&line).unwrap(), entry);
    }
}
