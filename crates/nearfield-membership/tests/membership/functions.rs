use nearfield_membership::*;

use crate::cluster::*;

const NAME: &str = "/f";

/// Creates a published, installed version whose digest is made of `code`.
pub fn create_version(version: &str, code: u8) -> FunctionVersion {
    FunctionVersion {
        version: version.into(),
        digest: [code; 32],
        declaration: "settings".into(),
        files_digest: Some([code; 32]),
        retention: None,
        error_retention: None,
        attempt_retention: None,
        source: CodeSource::Installed {
            file_digests: Default::default(),
        },
        state: VersionState::Published,
    }
}

fn propose_version(cluster: &mut Cluster, host_indexes: &[usize], version: &FunctionVersion) {
    for index in host_indexes {
        let proposal = VersionProposal {
            function: NAME.into(),
            version: version.clone(),
            is_default: true,
        };
        cluster.hosts[*index].agent.set_proposals(vec![proposal]);
    }
}

fn find_active(cluster: &Cluster) -> Option<&FunctionVersion> {
    cluster.get_map().find_active_version(NAME)
}

#[test]
fn the_first_node_to_report_does_not_define_a_version_or_the_active_one() {
    for odd_version in [create_version("1", 9), create_version("2", 9)] {
        let mut cluster = Cluster::start(6, 3);
        propose_version(&mut cluster, &[0], &odd_version);
        cluster.run_for(seconds(1));
        propose_version(&mut cluster, &[4, 5], &create_version("1", 1));
        cluster.run_for(seconds(10));
        assert_eq!(find_active(&cluster), Some(&create_version("1", 1)));
    }
}

#[test]
fn a_majority_changes_the_settings_of_a_version_but_never_its_code() {
    let mut cluster = Cluster::start(6, 3);
    let pinned = create_version("1", 1);
    let changed = FunctionVersion {
        declaration: "other settings".into(),
        ..pinned.clone()
    };
    for (host_indexes, proposed, expected) in [
        (&[0, 1, 2, 3, 4, 5][..], &pinned, &pinned),
        (&[0, 1, 2, 3, 4, 5], &create_version("1", 2), &pinned),
        (&[0, 1, 2], &changed, &pinned),
        (&[3], &changed, &changed),
    ] {
        propose_version(&mut cluster, host_indexes, proposed);
        cluster.run_for(seconds(5));
        assert_eq!(find_active(&cluster), Some(expected));
    }
}

#[test]
fn each_retention_key_has_its_own_vote() {
    let mut cluster = Cluster::start(4, 3);
    let create_settings = |[retention, error_retention]: [u64; 2]| FunctionVersion {
        retention: Some(seconds(retention)),
        error_retention: Some(seconds(error_retention)),
        attempt_retention: Some(seconds(error_retention)),
        ..create_version("1", 1)
    };
    for (host_indexes, proposed, expected) in [
        (&[0, 1, 2, 3][..], [4, 4], [4, 4]),
        (&[0, 1], [30, 1], [4, 4]),
        (&[2], [30, 1], [30, 4]),
        (&[3], [30, 1], [30, 1]),
        (&[0, 1, 2], [20, 9], [30, 9]),
        (&[0, 1], [50, 7], [30, 9]),
        (&[2], [50, 8], [50, 9]),
    ] {
        propose_version(&mut cluster, host_indexes, &create_settings(proposed));
        cluster.run_for(seconds(5));
        assert_eq!(find_active(&cluster), Some(&create_settings(expected)));
    }
}

#[test]
fn a_version_without_files_keeps_its_digest() {
    let mut cluster = Cluster::start(3, 3);
    let without_files = FunctionVersion {
        files_digest: None,
        ..create_version("1", 0)
    };
    for version in [
        without_files.clone(),
        create_version("1", 1),
        create_version("1", 2),
    ] {
        propose_version(&mut cluster, &[0, 1, 2], &version);
        cluster.run_for(seconds(5));
        assert_eq!(find_active(&cluster), Some(&without_files));
    }
}

#[test]
fn compute_nodes_cannot_deploy_a_package() {
    let mut cluster = Cluster::start(3, 3);
    let package = FunctionVersion {
        source: CodeSource::Package,
        ..create_version("1", 1)
    };
    propose_version(&mut cluster, &[0, 1, 2], &package);
    cluster.run_for(seconds(5));
    assert!(cluster.get_map().get_functions().is_empty());
}

fn submit_change(cluster: &mut Cluster, change: &FunctionChange) -> bool {
    let operation = Operation::ChangeFunction {
        function: NAME.into(),
        change: change.clone(),
    };
    cluster.submit_operation(operation).is_ok()
}

/// Submits both changes before either commits.
fn assert_only_first_commits(cluster: &mut Cluster, changes: [FunctionChange; 2]) {
    for expected in [[true, true], [true, false]] {
        let accepted = (changes.each_ref()).map(|change| submit_change(cluster, change));
        assert_eq!(accepted, expected);
        cluster.run_for(seconds(1));
        assert_eq!(changes[0].is_applied(cluster.get_map(), NAME), Ok(true));
    }
}

#[test]
fn a_change_commits_only_while_its_precondition_holds() {
    let mut cluster = Cluster::start(3, 3);
    for name in ["1", "2"] {
        let change = FunctionChange::replace_version(None, &create_version(name, 1));
        assert!(submit_change(&mut cluster, &change));
    }
    cluster.run_for(seconds(1));
    let pinned = create_version("1", 1);
    let replacements = ["first", "second"].map(|declaration| {
        let new = FunctionVersion {
            declaration: declaration.into(),
            ..pinned.clone()
        };
        FunctionChange::replace_version(Some(&pinned), &new)
    });
    assert_only_first_commits(&mut cluster, replacements);
    let precondition = Precondition::Traffic(Traffic::from_map(cluster.get_map(), NAME));
    let activations = (["1", "2"].map(String::from)).map(|version| {
        FunctionChange::Activate { version }.with_precondition(precondition.clone())
    });
    assert_only_first_commits(&mut cluster, activations);
}

#[test]
fn neither_a_deployment_nor_a_proposal_grows_the_map_without_bound() {
    let mut cluster = Cluster::start(3, 3);
    let [first, second] = ["1", "2"].map(|version| FunctionVersion {
        declaration: "x".repeat(5 << 20),
        ..create_version(version, 1)
    });
    let submit_change = |cluster: &mut Cluster, change| {
        let function = NAME.into();
        let outcome = cluster.submit_operation(Operation::ChangeFunction { function, change });
        cluster.run_for(seconds(1));
        outcome
    };
    submit_change(&mut cluster, FunctionChange::Deploy(first.into())).unwrap();
    let error =
        submit_change(&mut cluster, FunctionChange::Deploy(second.clone().into())).unwrap_err();
    assert!(error.to_string().contains("function retire"), "{error}");
    propose_version(&mut cluster, &[0, 1, 2], &second);
    cluster.run_for(seconds(3));
    assert!(cluster.get_map().find_version(NAME, "2").is_none());

    let retirement = FunctionChange::Retire {
        version: "1".into(),
        force: true,
    };
    submit_change(&mut cluster, retirement).unwrap();
    assert!(cluster.get_map().find_version(NAME, "2").is_some());
}
