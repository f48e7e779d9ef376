//! Files that `command` names, and that appear or change after their installed version was pinned.

use std::fs;
use std::time::Duration;

use nearfield_membership::{ClusterMap, Function, FunctionVersion};
use nearfield_package::{FunctionPlan, Origin, plan_functions};
use serde_json::json;

use super::placement::{create_map_fields, create_node_config};
use super::*;

fn create_map(versions: &[FunctionVersion]) -> ClusterMap {
    let mut fields = create_map_fields();
    fields["functions"] =
        json!({"/f": Function { versions: versions.into(), ..Function::default() }});
    serde_json::from_value(fields).unwrap()
}

fn plan_function(config: &FunctionConfig, versions: &[FunctionVersion]) -> FunctionPlan {
    let declarations = [scan_declaration(config)];
    plan_functions(
        &create_map(versions),
        &create_node_config("first"),
        &declarations,
    )
}

fn pin_version(config: &FunctionConfig) -> FunctionVersion {
    scan_declaration(config).to_version().unwrap()
}

#[test]
fn an_output_changes_no_version() {
    let many_paths = Vec::from_iter((0..100).map(|index| format!("model/{index}")));
    let many_paths = Vec::from_iter(many_paths.iter().map(String::as_str).chain(["weights"]));
    for (paths, files) in [
        (&[][..], None),
        (&["weights"], None),
        (&["model/0"], Some(&["model"][..])),
        (&many_paths, Some(&["model"])),
    ] {
        for version in ["1", ""] {
            let directory = create_directory(paths);
            let command = ["tool", "weights", "a.log", "node", "--report=z.js"];
            let mut config = declare_function(directory.path(), &command, files);
            config.version = version.into();
            let pinned = [pin_version(&config)];
            let expected = plan_function(&config, &pinned).assignments;
            for name in ["z.js", "a.log"] {
                fs::write(directory.path().join(name), "line").unwrap();
                let plan = plan_function(&config, &pinned);
                assert_eq!(plan.assignments, expected, "{} files", paths.len());
                assert!(plan.proposals.is_empty() && plan.differences.is_empty());
                let development =
                    scan_declaration(&config).to_development_version(&create_map(&pinned));
                assert_eq!(development.as_ref(), Ok(&pinned[0]));
            }
        }
    }
}

#[test]
fn a_file_that_files_lists_is_no_output() {
    let directory = create_directory(&["a.txt"]);
    let config = declare_function(directory.path(), &["cat", "b.txt"], Some(&["*.txt"]));
    let pinned = [pin_version(&config)];
    fs::write(directory.path().join("b.txt"), "input").unwrap();
    let plan = plan_function(&config, &pinned);
    assert!(plan.assignments.is_empty() && plan.proposals.is_empty());
    assert!(plan.differences[0].contains("\"b.txt\" is new"));
}

#[test]
fn a_late_script_never_runs_and_the_saved_outcomes_are_served() {
    for paths in [&[][..], &["weights"]] {
        for command in [["sh", "run", "weights"], ["./run", "-v", "weights"]] {
            let directory = create_directory(paths);
            let config = declare_function(directory.path(), &command, None);
            let pinned = [pin_version(&config)];
            fs::write(directory.path().join("run"), "true").unwrap();
            let plan = plan_function(&config, &pinned);
            let [assignment] = &plan.assignments[..] else {
                panic!("{plan:?}");
            };
            assert_eq!(assignment.digest, pinned[0].digest);
            assert!(
                assignment
                    .refusal
                    .as_ref()
                    .unwrap()
                    .contains("new `version`")
            );
            assert!(plan.proposals.is_empty());
        }
    }
}

#[test]
fn the_version_that_pins_a_file_precedes_one_that_lacks_it() {
    let directory = create_directory(&[]);
    let mut config = declare_function(directory.path(), &["cat", "weights"], None);
    config.version.clear();
    let without_file = pin_version(&config);
    fs::write(directory.path().join("weights"), "input").unwrap();
    let plan = plan_function(&config, &[without_file, pin_version(&config)]);
    assert!(
        matches!(&plan.assignments[0].origin, Origin::Installed(manifest) if manifest.files.len() == 1)
    );
}

#[test]
fn no_version_is_proposed_before_its_script_is_installed() {
    for command in [&["python3", "-u", "main.py"][..], &["./main.py"]] {
        let directory = create_directory(&[]);
        let config = declare_function(directory.path(), command, None);
        let plan = plan_function(&config, &[]);
        assert!(plan.proposals.is_empty());
        assert!(plan.differences[0].contains("main.py does not exist"));
        fs::write(directory.path().join("main.py"), "pass").unwrap();
        assert_eq!(plan_function(&config, &[]).proposals.len(), 1);
    }
}

#[test]
fn an_edit_changes_no_setting_of_the_previous_code() {
    let directory = create_directory(&["run.sh"]);
    let mut config = declare_function(directory.path(), &["sh", "run.sh"], None);
    config.version.clear();
    let previous = pin_version(&config);
    fs::write(directory.path().join("run.sh"), "edited").unwrap();
    let edited = pin_version(&config);
    config.retention = Some(Duration::from_secs(5));
    let plan = plan_function(&config, &[previous, edited.clone()]);
    let digests = Vec::from_iter(
        plan.proposals
            .iter()
            .map(|proposal| proposal.version.digest),
    );
    assert_eq!(digests, [edited.digest]);
}

#[test]
fn a_node_with_another_directory_does_not_serve_a_version_with_absolute_paths() {
    let [first, second] = [(); 2].map(|()| create_directory(&["model"]));
    let absolute_path = first.path().join("model").display().to_string();
    for (path, assignment_count) in [(absolute_path.as_str(), 0), ("model", 1)] {
        let [config, moved] = [&first, &second]
            .map(|directory| declare_function(directory.path(), &["cat", path], Some(&["model"])));
        let (pinned, moved_version) = (pin_version(&config), pin_version(&moved));
        assert_eq!(pinned.digest, moved_version.digest);
        let plan = plan_function(&moved, &[pinned]);
        assert_eq!(plan.assignments.len(), assignment_count);
        assert_eq!(plan.differences.len(), 1 - assignment_count);
    }
}
