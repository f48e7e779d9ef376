//! The replicas convert the submissions of releases 0.5.0 and 0.6.0 separately, and agree on each job.

use std::collections::BTreeMap;

use nearfield_replication::{CancellationRecord, MemoryStorage, Storage, Table};
use nearfield_wire::{Priority, Traceparent};
use serde::Serialize;

use self::Record::{Cancellation, Submission, Tombstone};
use crate::cluster::*;
use crate::host::list_blobs;
use crate::job_records::create_job_with_input;

/// Marks a disk whose submissions have been converted.
const COMPLETION_KEY: [u8; 1] = [30];

/// What those releases stored under a submission's identifier. The number counts its renewals.
#[derive(Clone, Copy, Debug)]
enum Record {
    Submission(u64, u64),
    Tombstone(u64, u64),
    Cancellation(u64),
}

fn encode_value(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn encode_renewals(count: u64) -> Vec<u8> {
    encode_value(BTreeMap::from_iter((count > 0).then_some((1_u64, count))))
}

/// Returns the node's disk as an earlier release would have left it with `records`.
fn create_disk(cluster: &mut Cluster, node_index: usize, records: &[Record]) -> MemoryStorage {
    let (identity, (digest, content)) = create_job_with_input();
    let mut disk = cluster.get_disk(node_index).clone();
    disk.delete(Table::Metadata, &COMPLETION_KEY).unwrap();
    let mut write_chunk = |id: u64, index: u32, chunk: &[u8]| {
        let key = [&[0xf0][..], &id.to_be_bytes(), &index.to_be_bytes()].concat();
        disk.put(Table::Segments, &key, &encode_value(chunk))
            .unwrap();
    };
    for record in records {
        match *record {
            Submission(id, renewal_count) => {
                let lineage = (Priority::Normal, 1_u64, 0_u8, None::<Traceparent>);
                let (map_version, epoch, flags) = (1_u64, 0_u64, (false, false));
                let (length, digests) = (content.len(), vec![digest]);
                let description = (&identity, digests, length, lineage, map_version, epoch);
                let header = encode_value((description, flags, vec![length]));
                write_chunk(id, 0, &[header, encode_renewals(renewal_count)].concat());
                (content.chunks(64 << 10).zip(1..))
                    .for_each(|(chunk, index)| write_chunk(id, index, chunk));
            }
            Tombstone(id, renewal_count) => {
                let chunk = [vec![0; 8], encode_renewals(renewal_count)].concat();
                write_chunk(id, u32::MAX, &chunk)
            }
            Cancellation(id) => {
                let (key, logical_time) = (identity.compute_key(), id);
                let record = CancellationRecord {
                    key,
                    id,
                    logical_time,
                };
                write_chunk(id, u32::MAX - 1, &encode_value(record))
            }
        }
    }
    disk.lose_power(usize::MAX);
    disk
}

/// Returns the number of runs, each of which must have the job's input.
fn count_runs(cluster: &mut Cluster, disks: [MemoryStorage; NODE_COUNT]) -> usize {
    cluster.restart_with_disks(disks);
    cluster.advance_time(8000);
    let input = [create_job_with_input().1];
    let mut executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    assert!(executions.all(|execution| list_blobs(execution) == input));
    let run_count = cluster.count_executions();
    assert_eq!(cluster.count_job_copies(), [run_count; NODE_COUNT]);
    run_count
}

#[test]
fn replicas_agree_on_a_job_in_every_order_of_their_disks() {
    let first: &[Record] = &[Submission(1, 0)];
    let cancelled: &[Record] = &[Cancellation(1)];
    let finished: &[Record] = &[Tombstone(1, 0)];
    let renewed: &[Record] = &[Submission(1, 1)];
    let second: &[Record] = &[Cancellation(1), Submission(2, 0)];
    let cases: [([&[Record]; NODE_COUNT], usize); 9] = [
        ([first, first, first], 1),
        ([first, first, &[]], 1),
        ([first, &[Submission(2, 0)], &[]], 1),
        ([first, cancelled, cancelled], 0),
        ([first, cancelled, &[]], 0),
        ([first, finished, finished], 0),
        ([renewed, renewed, finished], 1),
        ([first, second, second], 1),
        ([cancelled, second, second], 1),
    ];
    for (records, expected_count) in cases {
        for order in [
            [0, 1, 2],
            [0, 2, 1],
            [1, 0, 2],
            [1, 2, 0],
            [2, 0, 1],
            [2, 1, 0],
        ] {
            let (mut cluster, records) = (Cluster::new(), order.map(|index| records[index]));
            let disks = [0, 1, 2].map(|index| create_disk(&mut cluster, index, records[index]));
            assert_eq!(
                count_runs(&mut cluster, disks),
                expected_count,
                "{records:?}"
            );
        }
    }
}

#[test]
fn power_loss_after_any_write_of_the_import_keeps_the_job_and_the_cancellation() {
    for (records, other_records, expected_count) in [
        (&[Cancellation(1), Submission(2, 0)][..], &[][..], 1),
        (&[Cancellation(1)], &[Submission(1, 0)], 0),
    ] {
        for write_count in 0.. {
            let mut cluster = Cluster::new();
            let disk = create_disk(&mut cluster, 0, records);
            cluster.start_next_incarnation(0, disk);
            (
                cluster.hosts[0].are_syncs_paused,
                cluster.delivers_replica_messages,
            ) = (true, false);
            cluster.advance_time(1);
            let mut disk = cluster.get_disk(0).clone();
            if write_count > disk.get_unsynced_count() {
                assert!(write_count > 4);
                break;
            }
            disk.lose_power(write_count);
            let other_disk = create_disk(&mut cluster, 1, other_records);
            let disks = [disk, other_disk, create_disk(&mut cluster, 2, &[])];
            assert_eq!(
                count_runs(&mut cluster, disks),
                expected_count,
                "{write_count} writes"
            );
        }
    }
}
