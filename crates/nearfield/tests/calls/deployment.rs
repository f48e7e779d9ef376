//! One deployment of a caller and its callee.

use std::{fs, thread};

use anyhow::Result;

use crate::support::*;

#[test]
fn deployment_activates_a_new_callee_before_its_caller() -> Result<()> {
    check_callee_is_activated_first(&Project::start(&[])?)
}

#[test]
fn deployment_activates_a_retired_callee_before_its_caller() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "0", "", "true")?;
    project.run_command("function retire /child 0 --force")?;
    check_callee_is_activated_first(&project)
}

fn check_callee_is_activated_first(project: &Project) -> Result<()> {
    project.deploy_program("/parent", "1", "", "printf one")?;
    let declare_function = |name, version, keys| {
        format!(
            "[[function]]\nname = '{name}'\nversion = '{version}'\nkind = 'program'\n\
             command = ['echo']\nfiles = []\n{keys}\n"
        )
    };
    let path = project.get_shared_path("functions.toml");
    let declarations = [
        declare_function("/parent", 2, "calls = ['/child']"),
        declare_function("/child", 1, ""),
    ];
    fs::write(&path, declarations.concat())?;
    let command = format!("function deploy {} --activate", path.display());
    thread::scope(|scope| {
        let deployment = scope.spawn(|| project.run_command(&command));
        while !deployment.is_finished() {
            project.get_result("call/parent", "{}")?;
        }
        deployment.join().unwrap()
    })?;
    assert_eq!(project.get_result("call/parent", "{}")?.0, "2,/child@1");
    Ok(())
}
